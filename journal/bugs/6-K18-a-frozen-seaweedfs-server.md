# K18. One frozen SeaweedFS server stalled all writes

**Partly open.**

**Found by** the project's own runs of slow faults.

**How it showed.** With one of three servers paused, updates stalled for 80 to 90 s, which is longer than one may wait.

**Cause.** The kernel keeps a frozen process's connections open, so the other servers go on waiting for it. A dead one they pass over at once.

**Fix.** The watchdog in the manual's `start.sh` and in `bench/servers.sh` also puts an empty request to its own server every 5 s. It kills one that is silent for 8 s, and the supervisor starts it again.

We ran the manual's script with three real servers and one etcd on loopback, and wrote through a filer.

| | the last failed write, after the pause |
|---|---|
| before | still failing at 76 s, when we stopped |
| with the watchdog, for each server in turn | 16, 11 and 16 s. No other server was restarted. |

`tribunal relay` was not tried. A server has eight ports that would each need one, and the relay leaves a new connection waiting, which suits only Garage's lasting ones.

**Test.** Both `s13_` tests in `crates/servers/tests/script.rs` end with a frozen server, by a stand-in for `curl`.

**Cost.** A server that is only starved for 8 s is restarted too. The script needs `curl`.

## A whole machine that is silent

Its watchdog is silent too, so its peers must act. `deploy/seaweedfs-fence.sh` tries each peer's etcd port every second. After 3 s of silence it adds a routing rule that prohibits the peer's SeaweedFS ports, and resets the connections to them. It lifts the rule at the first reply.

We ran `bench/servers.sh` in three network namespaces, dropped all of one's packets, and made 200 puts through the other two, each with a timeout of 10 s. The machine was shared, and each figure is one run.

| the longest wait for a put, s | the leading master's machine | another |
|---|---|---|
| as it was | 56, 56 | 81 |
| `tcp_retries2=5` and `tcp_syn_retries=1` | 41 | not run |
| **the fence** | 19, 18 | 29, 22 |

When it was not the leader's, all 200 puts still took about 90 s with the fence, in shorter waits. We did not find out why.

**Test.** `crates/servers/tests/fence.rs`, with stand-ins for `curl`, `ip` and `ss`. No test runs the fence beside real servers.

**Cost.** One more service on each machine, with `CAP_NET_ADMIN`. A link that is silent for 3 s has its connections reset.

**Still open.** With the fence, writes do not always resume within 20 s. Without it they stall as before. `s3_soon_takes_writes_beside_a_whole_machine_that_is_silent` has none, since its servers share an address, and is expected to fail.
It freezes the leading master, so that it cannot pass by luck. It counts only a write that hangs, and sees that the same write ends once the server wakes.
