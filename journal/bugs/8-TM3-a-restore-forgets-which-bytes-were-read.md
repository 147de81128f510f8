# TM3. A restore forgets which bytes were read

**Open.** A tester, a model, found it while checking the fixes for X13 to X16. 7.0.0 has it too.

**Trigger.** Payroll backs up on Sunday, and Monday's export is published. On Tuesday it sends 200 rows and restores its store, and the journals put every update back. Its export fails and leaves Monday's file, its script states Tuesday's position, and the bank trains. 156 of the 200 answers go back, 13 from decline to approve.

**Cause.** Readings are kept only in the store (`updates/tables/readings.rs`), so `check_statement` takes the bytes for new.

**What we would do.** Keep the list on the trainer's disk too, as its notes of signatures are (`member/trainer/copies.rs`), and join the two lists by digest. Comparing every stated position after a restore would halt sound exports, which may be newer than an update.

**Test.** `a_signed_table_is_known_again_after_a_restore_from_before_its_run` is expected to fail. A fix must give it the disk's copy.
