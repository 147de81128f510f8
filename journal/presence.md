# Presence, and a longer lease

**Problem.** Once gateways [score from a bundle](the-bundle.md), nothing in an answer depends on the members. But the users were promised that a slow or cut-off member makes answers degraded or refused,
and the members' memory of the ledger is the last defence against a bank that has been restored from old backups. Both need a live signal from each member that says nothing about any applicant.

## The ping

A member is present if a ping *sent* within the last 250 ms has been answered. Timing from the send means that one clock decides, and that a reply which sat in a paused gateway's socket proves nothing.

- **Pings do not wait for each other.** One goes out every 31 ms. With one ping at a time, a single lost packet would wait for TCP's retransmission timer, which is at least 200 ms on Linux, and the member would be absent.
  With several in flight, the next packet shows the loss and it is repaired in about one more round trip. We chose this by reasoning, and did not build the other. [The result on a bad link](lookup-against-bundle.md) is measured.
- **A gateway notices its own pauses.** At first it did not. After a pause of 350 ms it refused all 30 waiting requests for want of members, and the tally counted every honest member as silent.
  Now a request that finds somebody absent just after a pause waits for the next replies. Nobody is present without a reply, so this costs time and no safety. At other times nothing waits.
- **A silent connection is replaced after 500 ms**, because TCP backs off for seconds on a line that was cut, and full answers must be back within a second.
- **While nobody is missing, scoring reads one atomic number**: the moment until which everyone is present. So a gateway that was frozen finds everyone absent when it wakes, with no timer needing to fire first.
- **A member cannot multiply the gateway's work by listing more embedders.** All of one member's embedders share the pings of four, and 25 dials a second. Dials and pings have separate limits. With one limit for both, ten dead
  addresses would have taken the turns of the two live ones.

## What "stands by" means

An embedder used to serve any seal that a gateway named, including one that its member had never signed. We considered having it look the version up in its member's record of signatures. But then a store that is down,
or restored from last week, would make the member absent, and scoring is meant to outlive every store. Instead the ping carries the member's own signature on the version, and the embedder verifies it.
That needs no disk and no store.

The member's memory of the ledger works as before: the reply carries the newest link of the hash chain that the member has stored, and a gateway whose ledger lacks that link does not count the reply.
A member may rightly be ahead of a gateway that cannot reach the ledger, so its earlier word holds for a lease. A review noticed that the longer lease had stretched this from 15 s to 60 s, even for a gateway
that could read an old ledger perfectly well. So the earlier word now lapses as soon as a read that began after the member's reply still lacks its link.

## The lease

Scoring stopped 15 s into an outage of the ledger. The lease is now a term of the charter, and 60 s by default. Making it a term raised two problems that a constant did not have.

- **An amendment could cut a lease short.** A coordinator restarted under a charter with 15 s would have activated a version while a cut-off gateway still served under its 60 s. So each gateway writes its own lease's length
  in the ledger, and that is what the coordinator waits for. An entry that cannot be read is given the longest lease that any charter allows. `restore-ledger`, which has no entries to go by, waits for the longer of the present charter's lease and the active version's.
- **A fixed second of slack no longer covers clocks that tick at different rates.** The simulator lets each drift by 1%, which is 1.2 s between two clocks over a minute. The slack is now a fifteenth of the lease.

To keep a switch under a second, we also began to postpone it after 0.7 s of a gateway's silence, in place of 1 s. **That brought in a bug.** A switch could still *begin* with a gateway that had been silent
for up to 1 s, so the postponed switch was tried again at once, and the second try lasted for the dead gateway's whole lease. No answer was wrong, but scoring needed the ledger all that time. The test of that
very fault usually passed, since it caught the moment between the two tries. There is now one limit for both, and a test that steps through the silence.

## A congested gateway blamed healthy members

Pings wait in the same outgoing queue as answers. With a gateway's link full, they came back late, and it gave degraded answers and 503s that named members who were well.
`bench/congestion.sh` shows it, by limiting that link to 80 Mbit/s at 60,000 requests a second for 7 s. It takes hundreds of clients, since one of ours backs off before the queue is long enough.

| the gateway | queues | runs that blamed a member | degraded, at worst | 503s, at worst |
|---|---|---|---|---|
| as it was (`74d337d`) | 300 ms and 1 s | 5 of 6 | 22,046 | 81,786 |
| refuses while three members are over 125 ms behind | 200 ms to 1 s | 2 of 12 | 661 | 0 |
| **doubts itself as it now does** | 200 ms to 1 s | **0 of 12** | 0 | 0 |
| the same | 50 ms, which drops many packets | 0 of 3 | 0 | 0 |
| the same, where the queue lets low-delay packets go first | 600 ms | 0 of 3, and none refused | 0 | 0 |

In two of the three rounds of the first three rows the host was taking cores from the machine, and the queue was full less often. Both failures of the second row came in one of those.

**The simple rule looks at one instant.** What it let through was always *one* member missing while most were prompt. Our reading is that a member whose packets were dropped is still waiting for TCP after the
queue has drained, and that a connection which was given up after 500 ms could not shake hands again through the queue. We did not trace those runs, but the simulator gives the same failure when the doubt is made to end with the queue.
So the doubt now lasts for 2 s after a slow reply, any of a member's embedders can show the slowness, and a silent connection is kept until its replacement has answered.

The simple rule also let one member tip the count. Now a member is excused only by most of the *others*, and never if it was already absent while the gateway was well. Doubt leads to a refusal and
never to a full answer, so there is nothing to gain by it. The refusal is a 429, which makes clients send less. Total silence is a 503 after half a second, which makes them go elsewhere.

**A queue can form faster than a reply can be slow.** In seed 6,881 of the simulator it grew within two pings. The distant members' last replies were not quite slow, and had come only 110 ms before, when a silence counted from 125 ms.
One of them ran out while half of the others still looked well. Now a reply counts as slow from the moment at which it is overdue, whether or not it comes. That moment is at most 206 ms after the last answered ping was sent, so it precedes any absence.

What remains:

- A member that fails within 2 s of congestion gives refusals until that time is up, where it would have given degraded answers.
- Four members of five that are really slow look just like congestion, and are not named.
- With only three members, an excuse needs both others, so one that is away leaves the gateway as it was before.

**The grace never ended for a slow member.** A reply that came too late still moved the moment at which its member was "last present". Now only a reply in time does.

Presence became a state machine, `commit::presence`, so that the simulator could drive it through congestion, cuts, pauses and one member's misconduct. It catches seven planted mistakes, among them both of these.
It does not cover the dialling, or the members' memory of the ledger.

## The tests

The tests run with a presence limit of 2 s, so that a busy machine makes nobody absent. That nearly made several of them unable to fail: a test that kills one embedder and then watches 20 answers is over
in 0.4 s, and the dead embedder's last ping would have kept its member present. Each now outlasts the limit before it looks.
Two tests run on the shipped limit and deadline. They say only what must never be answered, and what must be answered in the end, since a busy machine can make a member really late.

`bench/congestion.sh` has since been deleted. Commit `4dc70e5` has it.
