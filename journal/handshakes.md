# Quick handshakes

**The problem.** When a site is lost, its clients all dial the other's gateways. A gateway took about 500 a second, on one thread, and the target is 4,000.
`rcgen` makes P-384 keys by default, and `rustls` chooses a key exchange over P-384. `ring` is far slower on that curve than on P-256 and X25519.

All figures are from `bench/handshakes.sh`: 4,000 new connections that each score one application, on eight cores shared with the client and the other nodes, on a machine at a load of 20 to 110.
The time is the whole gateway's, the answer and the closing included. The new code was optimised without LTO, and 6.0.0 was a release build. Both had one thread for handshakes.

| | key | exchange | µs for each | a second |
|---|---|---|---|---|
| 6.0.0 | P-384 | P-384 | 2,207; 2,122; 2,115 | 519; 477; 505 |
| the key alone | P-256 | P-384 | 1,652 | 595 |
| the exchange alone | P-384 | X25519 | 1,122; 1,062 | 1,017; 1,165 |
| **both** | P-256 | X25519 | 432 to 565 | 2,322 to 3,072, in six runs |

About 250 µs of that is on the handshakes' thread, so one thread ends near 4,000 a second. A gateway now has one for every four of its own, which is also the most that a flood of hellos can take.
Addresses still take turns, but one may use all those threads, since behind a proxy every client has the same.

| a gateway of eight threads, on the same shared cores | 6.0.0 | now |
|---|---|---|
| at a load of 60 to 80 | 537; 516; 505 | 3,257 to 3,431, in six runs |
| at 100 to 190 | 306; 290; 264 | 1,023 to 2,252, in six runs |

**We have not seen 4,000.** Two threads at 250 µs should allow it, but we have no run with the client on other cores, or on a quiet machine.

Keys and authorities that exist go on working, and an old authority signs new P-256 keys. A gateway gains only half until its HTTPS certificate has been issued again.

## What failed

**Putting X25519 first changed nothing, and added a round trip.** A `rustls` server ignores both sides' order, and takes P-384 whenever both have it, since it ranks that curve as the stronger. The client was then told to send another hello.
Our first benchmark missed this, because its client offered X25519 alone. A test of what was agreed found it. Servers now leave P-384 out, unless a public caller offers nothing else.
Clients keep it, last, for etcd, S3 and proxies. So we have gone from about 192 bits of security to about 128, which is what the members' Ed25519 signatures have.

Handshakes between nodes stay on one task, since they are few and that bounds what a stranger can spend.
