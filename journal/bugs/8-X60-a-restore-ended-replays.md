# X60. A restore of the ledger and the store ended replays

A tester, a model, found it in 7.0.0.

**Trigger.** The bank lost its store, its ledger and its coordinator's disk. The next version had none of ten replays, and no warning.

**Cause.** Nothing tied the alerts to what the other nodes remembered of later versions.

**Fix.** When the members have signed, or a node has served, a version beyond the record, the record notes it as `forgotten` until a new run is served. Unless X59 recovers it, that run gives everyone a `replay`, and warns.

**Cost.** After such a restore each member's alerts need `clear-alerts --all`, also if the lost version was only a rollback, or was signed and never served.

**Test.** `intake::alert_repairs::everyone_is_doubted_if_no_disk_has_a_version_that_the_record_has_lost`, and the flaw `RestoreDoubtsNobody`.
