# Showing the operator the truth

## One verdict

The console said "degraded" while every application was refused. Its script counted absent members, and did not know that nothing is answered without the bank's embedders. `status` asked the gateways, and was right.

| option | why not |
|---|---|
| Teach the script that rule | It would be a second copy of the gateway's rules, and wrong again at the next one. |
| Have the console call what `status` calls | That waits up to 2 s for new heartbeats when the news is bad, and an overview has 1.5 s. |
| **Share a function from heartbeats to sentences** | Chosen. |

Each gateway already takes an application's first steps for its heartbeat. `Scoring::of` folds those, and `Status::verdict` and `notices` word them. The two callers differ only in how they know that a gateway is alive:
the command waits for its next heartbeat, and the console has been watching. The console's own gateway speaks for itself, since a full etcd takes no heartbeats.

## Which etcd to refuse

Releases before 3.4.42, 3.5.28 and 3.6.9 can serve a stale read after a pause ([etcd's issue 20418](https://github.com/etcd-io/etcd/issues/20418)).
The newest that we could install was 3.4.16 from conda-forge, or 3.4.23 from Debian 12.

| option | why not |
|---|---|
| Nodes refuse to start | No trial on two sites and no test could run. A restart would also turn a rare stale read into a certain outage. |
| `doctor` only warns | It did so for 3.5.1, and a script that reads its exit code never hears. |
| A switch that allows old releases | Every trial would set it, and be copied. |
| **`doctor` fails, unless every server is on loopback** | Chosen. Loopback is already where etcd may go without TLS. |

So the tests and `up --sites 2` still run a release with the flaw, and `doctor` says so there. Nothing has been run against a release with the fix.

Only 3.6 states its quota in its status. For older ones we read `etcd_server_quota_backend_bytes` from the clients' port, and assume etcd's default of 2 GiB if that fails.

## Replacing pods, and sparing the last

A StatefulSet offers one or the other. `OrderedReady` makes no pod while a lower one is down. `Parallel` begins an upgrade with the highest pod, whatever the others' state.
Only the last two options below were run.

| option | why not |
|---|---|
| A StatefulSet for each replica | An upgrade would restart them all at once. |
| `OnDelete`, and a Job that evicts pods within the budget | It needs an image with `kubectl`, and the right to delete pods. |
| An admission policy that denies the controller's deletion | It would also cover rollbacks, but needs rights over the whole cluster, which a member's team seldom has. |
| `maxUnavailable: 1` alone | It is behind a feature gate. The chart sets it all the same. |
| `OrderedReady` | With replica 0 down, no pod was made again within 30 s. |
| **`Parallel`, with `partition` set from a `lookup`** | Chosen. Pods were replaced and added, the last ready one was spared, and an upgrade waited 10.0 s between pods. |

Before Kubernetes 1.34, `Parallel` may ignore `minReadySeconds`. There an embedder must pass six probes, 2 s apart, before it is ready. That has only been rendered.
