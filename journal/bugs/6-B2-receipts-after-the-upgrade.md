# B2: the upgrade from 4.0.0 lost the receipts of updated customers

**Found by** a tester (a model) of the operator's tools.

**How it showed.** After the upgrade, `decisions --receipt` said that the served version did not have the values in the record, for every customer who had been updated.

**Cause.** The upgrade has the updates collected anew, since 4.0.0's entries lack positions. The overlay then began after those decisions, as after a loss.

**Fix.** That of [B6](6-B6-receipts-after-a-restore.md).

**Test.** `decisions_of_release_4_on_updated_customers_get_receipts`.

**Cost.** That of B6.
