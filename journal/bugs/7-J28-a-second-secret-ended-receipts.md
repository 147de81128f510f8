# J28. A second new secret ended a kept version's receipts

**Trigger.** The bank replaces its secret, an update is served before the next `train`, and the bank later replaces its secret again. The first version's decisions got no receipt, and the message blamed the store.

**Cause.** A version's entries were checked under two keys, its own charter's and the present one's. That update's entry is under the key between.

**Fix.** The keys are those of every charter from the version's to the present one, which the present one names by digest (`bundle/src/charters.rs`). Receipts, books, slopes and the checker share them. `review verify` takes `--later-charter` more than once.

**Cost.** One read for each charter in between, and only if the bank's key has changed since the version. A version that was made after a key was replaced never trusts that key.

**Test.** `a_kept_versions_decisions_get_receipts_after_the_bank_has_replaced_its_key_twice`.
