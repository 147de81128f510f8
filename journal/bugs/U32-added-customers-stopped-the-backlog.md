# U32. Once the bank had added about 113 customers, two rows stopped all scoring again

**How it showed.** Found by an independent tester of the fix of [U15](U15-two-rows-stopped-all-scoring.md). The bank added 1,000 customers, the coordinators died, and two members each handed in a row for one of those. A lease later nobody was scored, and the bank was named for exceeding a quota.

**Cause.** A question about the backlog names up to 4,096 added customers, in 32 KiB, and an embedder allowed the bank messages of 1 KiB. The test had added four. With some 490,000, asking about them all would also have taken until the updates were overdue.

**Fix.** The quota now follows from the size of the largest question. A gateway asks about only as many added customers as take an eighth of the limit on waiting, which is the first 122,880 by default.
If an overdue update is for someone off the sealed roster, the member is missing for those who were added after them, and still present for everyone else.

**Test.** `however_many_customers_were_added_a_waiting_update_stops_no_scoring`, in `intake/backlogs.rs`.

**Cost.** The bank may send an embedder messages of 33 KiB, and 16 MiB a second where it was 4. Half-sent messages can so hold about 140 MB of its memory.
