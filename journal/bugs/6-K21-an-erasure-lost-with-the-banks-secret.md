# K21. An erasure that was lost with the bank's secret did not count

**Found by** a review (by a model) of the manual. [R66's fix](6-R66-new-secret-after-a-restore.md) exposed it.

**How it showed.** The bank lost an erasure that only one other member had stored, and replaced its secret. `status` counted the erasure, but the customer was scored.

**Cause.** The exchange of registers carried only records under the bank's present key, since a thief may have made the others.

**What failed.** The first fix signed again whatever any member had under the replaced key, until the next version. A review (by a model) found that this broke the promise that a replaced secret is worthless: one member with the stolen key could erase anyone, and so end every member's rows for them.

**Fix.** The former key's signature decides nothing (`sequencer/replaced_key.rs`). An honest member takes only records under the bank's present key, so one that two members have is from before the amendment, and the coordinator signs it again. Any `erase` that has returned had reached two.
A record that only one member has could be a thief's, byte for byte. The training then pauses until the bank names those whom it erased, with `repair former-erasures`, and the record counts for them alone. Meanwhile the bank and that member are both missing for its customers, so the panels refuse them.

**Tests.** `one_member_with_the_banks_former_key_erases_nobody_whom_the_bank_does_not_name`, which fails on the first fix. Also `a_customer_whose_erasure_was_lost_with_the_banks_key_is_not_scored`, `after_a_new_key_the_bank_signs_what_it_has_again_and_what_it_had_lost` and `from_the_first_version_under_a_new_key_the_old_one_erases_nobody_and_status_counts_what_it_signed`.

**Cost.** That training needs an embedder of every member, and for a lone record the operator. The exchange has one more field. An erasure that no store has then, and that a later restore brings back, is only counted.

## What no fix can reach

**Until that member's reply is served, the customer is scored.** Before the member has answered, the bank's stores and disks and the other members' are byte for byte what they would be had nobody been erased. A gateway that refused this customer would therefore have to refuse everyone while any one member is away, and scoring is promised to outlast that. So this is a limit. `an_erasure_under_the_banks_former_key_counts_only_once_its_only_holder_has_answered` holds that moment.
The run may say that it pauses just before the reply reaches the gateways, so the other tests wait for the refusal. Holding that message back would let them ask at once, but would refuse nobody sooner, and was not built.

**An erasure that one member's restore brings back after the next version is only counted.** It is just what that member could make with the stolen key, on any later day. To honour it, or to pause for it, would give a replaced secret a lasting use. `from_the_first_version_under_a_new_key_the_old_one_erases_nobody_and_status_counts_what_it_signed` pins that.
