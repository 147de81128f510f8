# U96. Once the bank had added many customers, a large waiting update stopped all scoring

**How it showed.** Found by an independent tester. The bank had added 125,000 customers. The coordinators died, and it handed in the same rows again. From 60 s on, both gateways refused a customer who was in no update.
It was first seen with no fault at all, when an update of 400,000 new customers took two minutes on a busy machine.

**Cause.** One reply about the [backlog](U15-two-rows-stopped-all-scoring.md) covered 8,192 keys. If any was off the sealed roster, the gateway asked about every page of added customers before it went on to the next 8,192.
[U32](U32-added-customers-stopped-the-backlog.md) had bounded the pages at 30, but for each reply and not for the backlog. So the list grew by 1,000 rows a second.

**Fix.** It has three parts.

- The gateway lists the sealed rows to the end of the log first. It then asks about each page of added customers once, for that whole stretch. A page counts only when its replies have covered all of it.
- A reply is full at 8,192 *sealed* rows. Updates for anyone else take no room, so an update of new customers is listed as fast as the embedder can read it.
- If an unlisted update has waited for three quarters of the limit, the gateway uses what it has. The member is then missing for the added customers who have not been asked about, and no longer for everyone. The questions go on, and the full list takes that one's place.

So every list that a request can read names all who may have an update up to its reach, as before. A failed call loses no work, since any of the member's embedders can go on with the draft.

**Tests.** `the_sealed_roster_does_not_wait_for_the_questions_about_added_customers`, in `intake/backlogs.rs`, holds those questions back for as long as it likes. Two tests in `gateway/src/presence/backlogs.rs` count the calls, and check the list after each reply.

**What still stops scoring.** Sealed rows are listed at 32,000 a second, as before. If over a million wait at once, their member is missing for everyone until the list has caught up.

**Cost.** `BacklogRequest` and `BacklogReply` each have a new field. An embedder reads the keys of the whole stretch for each page, in calls of at most 300 ms.
While the bank's list is used unfinished, the added customers who have not been asked about are refused, since an update may erase them. A gateway holds up to three copies of a list while it extends it.
