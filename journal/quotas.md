# A quota for each member

**Problem.** A member with valid keys could stop everyone, and nothing named it. We reproduced two attacks on a trial cluster. With 10,000
`Enlist` calls in flight, each for a new address, the embedded ledger stopped answering, so that even `tribunal load` and `status` failed. The
member's list, capped at 64, reached 93 entries there and 259 on etcd, because each call listed, deleted and wrote in separate steps. And 750 messages of
4 MB, each one byte short, took a coordinator from 39 MB to 3.2 GB.

Reading every call as an attacker found more, and each of these got a test that failed first:

| who | could |
|---|---|
| a member | repeat its messages in training without limit, or pad a reply with endless empty pieces |
| a member | list made-up addresses until gateways forgot its real embedders |
| anyone | write one log line for each failed handshake |
| the bank | hold any number of 2 GiB inputs in a trainer's memory, and fill a member's store |

Floods of HTTP/2 pings, in either direction, showed up as processor time in the table below.

**Options.** We built only the last.
- *Tighter settings for HTTP/2 and gRPC.* They apply to one connection, so a member multiplies them by connecting again, and they name nobody.
- *Tower's concurrency and rate limits.* They are shared by all callers, so a flooder would use up everyone's share. They also see only calls, and pings never become calls.
- *Limits by address or by certificate.* Members may share a load balancer, and each can issue as many certificates as it likes.
- *One account for each member, charged at the socket and at each call.* The authority that signed the certificate is the one thing that a member cannot multiply.

Excess calls are refused, but excess bytes are only read more slowly. Closing the connection would invite a new handshake, which costs far more than the bytes.
Breaches travel in the heartbeats that coordinators and gateways already write, so naming a member costs the ledger no write.

A rate limit alone would still let 400 calls a second reach the ledger. So one writer for each member and role serves all waiting calls with one read and one
compare-and-swap of the whole list. That also makes the cap exact across coordinators. We lowered it from 64 addresses to 16, since every gateway dials each of them.

**Figures**, from `RATE=2000 bench/floods.sh`: 10 s of load on two gateways while the telecom floods one coordinator. These are development builds on a 32-core
machine whose load average was between 100 and 300, so the processor times mean more than the latencies. "Before" still scored by asking the embedders, so compare each
half with its own first row. Its memory is the peak. Afterwards it is what was resident at the end, which ranged from 16 to 144 MB with what training had left behind.

| attack | before: full answers | p99 ms | cores at the victim | coordinator's MB | after: full answers | p99 ms | cores at the victim | named for |
|---|---|---|---|---|---|---|---|---|
| none | all | 11 | .02 (gateways .70) | 39 | all | 8 to 11 | .03 (gateways .55 to .62) | |
| `enlist` | `load` could not start | | .09 | 331 | all | 16 | .14 | calls, bytes, addresses |
| `churn` | all | 13 | .12 (ledger .16) | 39 | all | 18 | .04 (ledger .04) | address changes |
| `half-sent` | all | 13 | .11 | 3,245 | all | 17 | .05 | message bytes |
| `connections` | not measured | | | | all | 20 | .37 | connections |
| `sockets` | not measured | | | | all | 17 | .26 | nothing, since it never says who it is |
| `handshakes` | all | 13 | 1.16 | 158 | all | 20 | .64 | handshakes |
| `frames` | all | 12 | 1.45 | 43 | all | 17 | .06 | bytes |
| `replies` | all | 18 | gateways 1.85 | 39 | all | 17 | gateways .52 | reply bytes |

At 10,000 requests a second, three alternating pairs of runs without and with `enlist` had a p99 of 14 and 22 ms, 7.4 and 7.1 ms, and 56 and 75 ms. The gateways and
the ledger used no more processor time under the flood. In the last run, the busiest, 35 of 100,000 requests got no full answer, and we did not find out why. The attacker
shared the machine, so whether the remaining differences are its own use of the processors needs a quiet machine to tell.

**Wrong guesses.**
- We first allowed 100 handshakes a second. On the busy machine a coordinator could not complete many more than that, so a flood kept one thread busy and was never named. The limit is now 25.
- The first attacker ran on the test's own threads, and the test's connections timed out. It now has its own. Its 1,000 simultaneous handshakes also rarely became connections, so that attack
  is now two: `connections`, which opens them in turn and holds them, and `sockets`.
- We took the cap of 256 handshakes for a bound on their memory. But an evicted handshake keeps its socket until it is polled again, and a fast flood was accepted sooner than it was cleared away.
  The test of `sockets` showed it once, as 123 MB of growth. Six processes that opened and reset connections then took a coordinator to 16,532 open files and 168 MB. The listener now accepts nothing while
  an evicted handshake is still there, and the same flood gives 282 files and 42 MB.

**Not tested.** Three bounds at the trainer were found by reading and have no test of their own: on concurrent `Ingest` and `Seal` calls, which share the lock that the test of `Supply` exercises, on replies
that the bank leaves unread, and on checkpoints that wait for the store. [The guide](../docs/limits.md#quotas) lists what is not covered at all.

`bench/floods.sh` has since been deleted. Commit `4dc70e5` has it.
