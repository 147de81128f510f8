# B6: a restore of the bank's store ended the receipts of earlier decisions

**Found by** a tester (a model) of the operator's tools.

**How it showed.** After a restore that lacked one update, `decisions --receipt` failed for decisions in both kept versions, although the backup had every entry that they cite.

**Cause.** A version's history was read as one chain, from its latest beginning to the newest head. So a past version met the hole, and the served one began after it. The entries before the new beginning were then deleted.

**Fix.** A head remembers where a version's entries first began, those that survive are kept, and `bundle::History` reads every stretch of them. A decision whose own entry is lost says so. See [History outlasts a loss](../history-outlasts-a-loss.md).

**Test.** `decisions_from_before_a_loss_keep_their_receipts_in_every_kept_version`, and `what_survives_a_loss_is_packed_and_kept_as_long_as_its_version` in `bundle`.

**Cost.** After a loss, heads have one more field, so receipts that cite them need 6.0.0 to verify. The earlier entries take room until their version is retired.
