# X86. With one embedder down, a ledger's failure in a switch stopped scoring

**Found** by a tester, a model, in 7.0.0. One of the bank's two embedders was down, and the ledger froze in a rollback's switch. Both gateways refused until it was back.

**Cause.** `Voters::choose` found no two voters, and the switch began anyway. A gateway that had yielded its lease then had only the ledger to go by.

**Fix.** A mirror that is alone has both votes. The old version then needs its "not yet", and the new one needs its vote closed. That also covers a bank with one embedder.

A coordinator as the second voter would be safe too, since the model does not care what a voter is. It was not built: gateways would need its address and a line to it, and scoring would stop if it died with the ledger. No answer can be logged without the one mirror, so resting on that costs nothing more.

**Cost.** A switch waits 1 s for a frozen mirror before it begins, where it waited 0.3 s. If the only voter dies within the switch, and another mirror has come up since it began, gateways refuse until the first restarts or a lease has passed. A gateway that cannot reach that voter answers nothing between the decision and the activation.

**Tests.** `serving::stalls::scoring_outlasts_a_ledger_that_fails_in_a_switch_while_one_of_the_banks_embedders_is_down`, and `exhaustive::votes` with one voter.
