# J31: `check` trusted an old ledger

**Seen.** In the second recorder's run 72008, the ledger was put back from version 14 to an earlier one. Before `restore-ledger`, `tribunal check` said of 240 sound answers that "version 14 was never served", and that a promise was broken.

**Cause.** It read the ledger's record without comparing it with the copy in the bank's store, as `status` does.

**Fix.** It makes that comparison, and stops with the advice to run `repair restore-ledger`. The tests in `training::old_ledger` that use `restored_in_mid_run` fail without that.
