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

**Still open.** If the whole machine is silent, so is its watchdog. `s3_soon_takes_writes_beside_a_whole_machine_that_is_silent` is expected to fail.
