# J2. A lost shard of the alert history ended replays

**Trigger.** A shard is deleted, and the member sends the replayed rows again as an update.

**Cause.** A lost shard was taken for an empty one.

**Fix.** An older checkpoint stands in, with the facts and the seals since. If nothing can, whomever the loss could hide is referred.

**Cost.** Entries are kept from the oldest kept checkpoint on, and each coordinator copies the standing alerts.

**Test.** `a_lost_shard_of_the_history_ends_no_alert_and_forgets_no_peak`, and the planted flaw `LostIsEmpty`.
