# TM5. `refresh` and `erase` each asked for the other

A tester, a model, found it. The fix for TC1 had caused it.

**Trigger.** The bank erased customers under an `id_form`, and then dropped the form. `refresh` halted and asked for the erasures again. `erase` refused the TOML file as out of date, and asked for a refresh.

**Cause.** Only the trainer noted how a run had read the table, and the coordinator halted the run before that.

**Fix.** The coordinator notes it when it halts for this reason.

**What it does not cover.** A bank that deletes its TOML file altogether is still refused, as if its folder were not mounted. The error says to keep one until a run has passed.

**Cost.** One small put in a run that halts.

**Test.** `the_erasure_that_a_run_asks_for_is_taken_after_the_bank_has_dropped_its_id_form`.
