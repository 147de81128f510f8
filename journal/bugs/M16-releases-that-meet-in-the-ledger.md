# M16. Releases that met only in the ledger never refused each other

Found by the review of 1.0.0.

**How it showed.** It was read from the code. The rule on releases was checked only in handshakes, and etcd has none of ours. So a gateway or a command could read a record from a coordinator that was two releases away.

**Fix.** The leader puts its release in every record that it writes, and writes once when it takes over from another release. Whoever reads the record checks that first, and says why it refuses.

**What remains.** A command that reads only a store checks nothing. The Helm chart has still not run on a real cluster, which no test here can show.

**Tests.** `onboarding::upgrades::a_record_from_a_release_that_is_too_far_away_is_refused`, and one more assertion in the test of an upgrade.

**Cost.** The record has a new field. A coordinator that is upgraded two releases ahead of the gateways now stops their scoring once their leases end, until one side is brought back within the rule.
