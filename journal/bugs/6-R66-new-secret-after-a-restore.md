# R66: after a restore and a new secret, the bank could neither train nor repair

**Found by** a tester (a model) of suspected losses.

**How it showed.** `train` halted and asked for `repair lost-updates`, which knew of no loss. Gateways refused.

**Cause.** The coordinator held the bank's log to the ledger's floor under any key. Embedders and trainers believe no cursor under a former key, since it may be a thief's, so no repair could close that gap.

**Fix.** `MembersLog::once_refilled` believes the same cursors as they do.

**Test.** `a_bank_that_has_lost_served_updates_and_replaced_its_secret_can_train`.

**Cost.** Training goes on without what was lost under the former key. `status` counts the erasures among that, which the bank must make again.
