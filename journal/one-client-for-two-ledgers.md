# One client for two ledgers

**Problem.** The ledger is one file for the demo and etcd in production. The promises rest on its compare-and-swap,
and nearly all tests use the embedded one. Whatever differs between the two paths is barely tested.

**Options.**
- A trait with two clients. Two sets of timeouts and errors, and `etcd-client` needs `protoc` to build. Not tried.
- etcd everywhere. The demo must need only Rust and a C compiler.
- One client that speaks etcd's protocol, and an embedded server that speaks it too. Chosen. We need two calls, `Range` and `Txn`,
  which is 70 lines of `.proto`, and 165 lines of server over redb.

No watches, leases or locks: each is more to imitate, and fencing by revision is needed anyway.

**Rules that fell out.**
- A read tries every server, [the next after 20 ms](switching-on-an-ailing-ledger.md), or [later if all are slow](bugs/8-ledger-reads-keep-up-an-overload.md). A write is tried once, because a second try can fail its condition on the first one's success, and
  report "not written" for a write that happened.
- A call that its caller abandons counts against the server. Otherwise a caller with a deadline under our 1 s would never leave a silent one.
- etcd's default policy drops clients that ping when idle or within 5 s, so it gets slower pings than our nodes do.

**Figures.** One client process with two threads, a 2 KB value, loopback, on a busy shared machine.

| | writes/s, one at a time | reads/s, 32 at a time |
|---|---|---|
| embedded | 1,180 | 13,200 |
| etcd 3.5.1, three servers, TLS | 416 | 7,700 |

We expect 20 writes/s, and bursts of 5,000 reads/s. The same conformance suite passes on both. Three clients racing on one
record lose no acknowledged write when etcd's leader is killed, or frozen.
