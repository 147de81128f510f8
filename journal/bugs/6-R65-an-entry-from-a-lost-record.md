# R65. No full answer for three minutes after the ledger and the bank's store were put back

**Found by** the witness, with seed 61207.

**How it showed.** Both were put back under running nodes. After the documented steps, `train` waited three minutes "for the coordinator to read the updates in the bank's store", and gateways logged a lost entry. It then ended by itself.

**Cause.** Each entry of updates names the sequence number of the record that it was made under. A leader writes none while the newest entry names a later record than its own, since it takes that for a successor's. But a leader that outlives a restore can store one more entry before it finds itself deposed. That entry follows lost ones, so gateways cannot read it, and it names a record that nobody has. So the next leader could not begin the overlay again.

A run that waits writes the record once a minute, to count its stage's time. That would pass the lost number after a few minutes. With no run, the wait had no end.

We found this by reading, and did not have that run's store. It explains the message, the lost entry and the whole minutes, and the test reproduces the wait by planting such an entry.

**Fix.** A leader that finds such an entry writes the record with a number above it (`Leader::reach_sequence`). The ledger refuses that to one that has a successor. The leader first compares the ledger with the store's copy, which the higher number would otherwise pass.

`status` also named the store for every such wait, even one for the members' embedders. It now says which it is.

**Test.** `updates_go_on_after_an_entry_that_was_made_under_a_record_which_the_bank_has_lost`.

**Cost.** One write of the record, after such a restore.
