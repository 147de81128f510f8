# K21. An erasure that was lost with the bank's secret did not count

**Found by** a review (by a model) of the manual. [R66's fix](6-R66-new-secret-after-a-restore.md) exposed it.

**How it showed.** The bank lost an erasure that only one other member had stored, and replaced its secret. `status` counted the erasure, but the customer was scored.

**Cause.** The exchange of registers carried only records under the bank's present key, since a thief may have made the others.

**Fix.** A replaced key's erasures count for as long as the served version is one that it signed (`sequencer/replaced_key.rs`). The coordinator asks every member for them, checks them against the earlier charter, and signs them again. The next training waits for that, and the key is worthless from its version on.
A state in which such a customer is refused until an operator decides was rejected. Callers would see the same refusal, a thief could cause it just as well, and it needs a second register at every gateway. Adding the customer again is that decision.

**Tests.** `a_customer_whose_erasure_was_lost_with_the_banks_key_is_not_scored`, `after_a_new_key_the_bank_signs_what_it_has_again_and_what_it_had_lost`, and for the end of that time `from_the_first_version_under_a_new_key_the_old_one_erases_nobody_and_status_counts_what_it_signed`.

**Cost.** A member that holds the bank's stolen key can erase customers until that training ends, where it could until the amendment. That training needs an embedder of every member. An erasure that no store has then, and that a later restore brings back, is still only counted: it has the very bytes that a thief would send.
