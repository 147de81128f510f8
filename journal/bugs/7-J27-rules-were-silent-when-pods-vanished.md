# J27: alert rules were silent when pods vanished or were new

**Trigger.** Prometheus discovers pods. With every gateway's pod gone, `NoGatewayReady` did not fire. Nor did `DecisionLogDamaged` for damage that a new pod found as it started.

**Cause.** The sum of no series is nothing, not 0. And `increase` misses a series that begins above 0. `NoLeader`, `NodeDown`, `DiskFailing` and `QuotaExceeded` had the same holes.

**Fix.** The rules remember a week of targets. `absent` would not do, since other members load the same rules and have no gateways. `RoleGone` and `NodeGone` are new.
A counter counts as risen if it is new and above 0, or above 0 in a process that has just started.

**Cost.** A node that is removed on purpose raises a ticket for a day. A new Prometheus reports old damage once.

**Test.** The last nine stories of `deploy/prometheus/alerts.test.yml`.
