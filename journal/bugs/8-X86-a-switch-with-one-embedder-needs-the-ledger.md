# X86. With one embedder down, a ledger's failure in a switch stops scoring

**Found** by a tester, a model, in 7.0.0. One of the bank's two embedders was down, and the ledger froze in a rollback's switch. Both gateways refused until it was back.

**Cause.** `Voters::choose` finds no two voters, and the switch begins anyway. A gateway that has yielded its lease then has only the ledger to go by.

**Open.** No fix has been tried.

**Test**, which is expected to fail: `serving::open_bugs::scoring_outlasts_a_ledger_that_fails_in_a_switch_while_one_of_the_banks_embedders_is_down`.
