# J25: etcd filled with no warning, and releases with stale reads passed

**Trigger.** An etcd that does not compact reaches its quota, and a lease later no gateway is ready. `doctor` said "it answers" until then.

**Cause.** `doctor` read only the release from etcd's status, and knew only of 3.5.0 to 3.5.2.

**Fix.** `ledger/status.rs` reads the size, the quota and the alarms. `doctor`, `status` and the console warn from half of the quota, and name any alarm.
`doctor` fails on a release before 3.4.42, 3.5.28 or 3.6.9, unless every server is on loopback, where it warns. [The decision](../operation.md#which-etcd-to-refuse) has the options.

**Cost.** One more call to each server for each `status`, and each second while a console is open.

**Not tested.** No release with the fix could be had: conda-forge's newest was 3.4.16, and Debian 12's 3.4.23. So the quota that 3.6 puts in its status has never been read from a real server.

**Tests.** `an_etcd_that_fills_is_named_before_and_after_its_alarm`, `a_release_with_stale_reads_fails_anywhere_but_on_loopback`, and those in `ledger/status.rs`.
