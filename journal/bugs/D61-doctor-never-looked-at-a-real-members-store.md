# D61. Outside a trial, no `doctor` noticed that a member's store was too old

Found by an independent tester of the operator's tools.

**How it showed.** The telecom put back a backup from before the served version. It took no updates and `refresh` halted, but `doctor` passed, both at the bank and on each of the telecom's nodes.

**Cause.** `doctor` read a member's store only where a trial's `cluster.json` named it. A member has no ledger to ask what is served, and the bank's `doctor` passed over the embedders' own report.

**Fix.** The bank's `doctor` fails when a member's embedders say that their store lacks the served version. A member's `doctor --config` checks the tables of the versions that it has signed, as [R45](R45-a-backup-lacked-the-older-tables.md) describes.

**Test.** `doctor_finds_what_a_members_store_lacks_although_the_bank_cannot_read_it`, in `diagnoses`, was seen to fail without the bank's part.

**Cost.** `doctor --config` lists a member's tables.
