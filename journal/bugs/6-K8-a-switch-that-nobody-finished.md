# K8. A gateway refused after every coordinator had died in a switch

**Found by** the project's own last attempt to break 5.0.0. A tester (a model) of recorded requests wrote the script.

**How it showed.** The coordinators were killed between a switch's decision and its activation. A gateway that then restarted refused until one was back, in 3 tries of 3.

**Cause.** To a new process, a record that says `decided` may be a backup whose activation was served and lost. So it may not serve the old version. Only a coordinator could activate the new one.

**Fix.** A gateway that has seen the same decided record for 5 s activates it (`gateway/src/stranded_switch.rs`). It follows the rule for a leader that inherits a decision: the ledger is not behind the bank's store, the store has the decision, and no lease that the ledger may have forgotten can still run. Its write is fenced by the record's bytes, and deposes any leader that is still there.

| option | outcome |
|---|---|
| Serve the old version, on another gateway's word that the ledger was not restored | Not built. It needs a second proof of the order of versions, and leaves every gateway without a lease. |
| Serve the new version without writing the record | Wrong. Running gateways still answer from the old one. |
| **Write the activation** | Chosen. No reader's rule changes. |

**Tests.** `a_gateway_that_restarts_after_every_coordinator_died_in_a_switch_answers` replaces the test that was expected to fail. That one forbade a line in the log. This one requires full answers with no coordinator, and checks their order. `a_gateway_that_finishes_a_switch_first_waits_out_a_lease_that_the_ledger_may_have_forgotten` holds the wait.

**Cost.** Each gateway reads the record once more a second. The restarted one still refuses for up to about 11 s. It refuses for a lease if no running node can vouch for the ledger, as when all gateways have restarted, since only a coordinator can raise [the fence](V7-ledger-restart-in-a-switch.md). In an upgrade, a gateway leaves alone a record that a later release wrote.
