# X19. `status` named an older version than a client had seen

**Found** by a tester, a model, in 7.0.0. It took a rollback, and a ledger whose syncs last 0.6 s.

**Cause.** Gateways serve the next version once the mirrors' votes close, which is before the ledger has the activation. `status` hid the old version only after a gateway had registered a higher floor.

**Fix.** No vote closes before the ledger says that the switch is decided, so from then on the old version is never shown. `status` waits for the activation, and after about 3 s says that the version is unconfirmed. The console waits for 1 s.

**Cost.** That wait, during a switch.

**Test.** `the_active_version_is_hidden_once_a_switch_is_decided_or_a_floor_has_passed_it`, in `control`. It replaces a test that required the old behaviour.
