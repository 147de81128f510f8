# A lost site's gateway is dismissed through the store

**The problem.** After a site's loss, nothing was reported as served for a whole lease: 64 s in a trial, and 78 s with 250 million customers ([X90](bugs/8-X90-nothing-is-reported-served-after-a-sites-loss.md)). The target is 10 s.
A [dismissal](votes-of-the-mirrors.md#a-silent-gateway) had to reach every mirror, since the lost site's gateway might be answering through its own, with [the store standing in](the-store-stands-in.md).

## The options

Only the last was built, so the others have no figures.

| option | outcome |
|---|---|
| Require a mirror at another site for every answer | The simplest, and it would delete the spares. But a bank with two mirrors would stop scoring when it lost a site, and one with three when both other mirrors were slow. |
| A lease of a few seconds for answers that rest on the store | Every erasure after a site's loss would rest on a clock to within those seconds, which a paused virtual machine breaks. Such a gateway would also stop in every long election of the ledger. |
| Read the note after each spare's put | Safe, but a second round trip for answers that are late already. |
| **Read it beside the put** | Built. The read need only begin after the request arrived. If the change had been reported by then, the note was stored by then. |

## The rule

On two sites an answer leaves only with another site's mirror, or with the store. So the leader tells those, and does without the gateway's *near* mirrors, which share its site.

- **The gateway says which are near,** in its registration, since the leader cannot ask a lost mirror. A late write can bring an old registration back, so a gateway whose near mirror moves to another site takes a new key.
- **The note is an object of its own**, named by the key. The list of dismissals can have a thousand names, which is too much to read for each spare.
- **The leader puts it again even if it finds it.** Garage promises only that a read sees a put which returned. One that was cut short may be on a single server.
- **A near mirror's word confirms nothing.** A gateway that has only those looks in the store ten times a second, so that it stays ready and can name its version.
- **The store may be put back**, and nothing in it would show that. So during and after a silence in the ledger, its word counts only beside that of all members but one, as [a restarted mirror's](../crates/commit/src/rollout/suspicion.rs) does. This alone uses a timer: it takes longer than 1.5 s to put a store back.
- **A dismissal may still never cost service.** If no mirror that answers has heard the gateway, it may be answering through one that does not. It is then taken to be full. So while the survivor lacks a member, the loss still costs a lease. We first went by its last registration, which is no upper bound ([VS3](bugs/8-VS3-a-lost-site-is-judged-by-an-old-registration.md)).
- **No mirror is near where the members cannot back the store up.** That is among three members ([VS1](bugs/8-VS1-three-members-and-a-store-put-back.md)), and under the anchored layer ([VS2](bugs/8-VS2-anchored-answers-stay-refused.md)). A site's loss costs a lease there, as it did before.

## The models

    cargo test -p lab --lib -- exhaustive::lost_site exhaustive::suspicion --nocapture

They were run before the rest was built.

| model | searched | states | planted flaws found |
|---|---|---|---|
| `lost_site`, with no clock | three servers with quorums of two, puts that are cut short, a late registration, and a mirror that changes sites | 1,056,152 | 6 of 6 |
| `suspicion` on two sites | a restore of the store and one of the ledger, two mirrors that restart and forget, and a delayed reply | 4,523,026 | 3 of 3, beside the 5 on one site |

Neither covers the replies that are not logged. A test on real processes does. Nor does either have members: they take it on trust that all but one of them know the floor, which is how they missed VS1. A unit test now holds `allows_near_mirrors` to `kept_by_enough`.

## Where the rest of the time goes

A trial with 20,000 customers, each site in a network namespace, on etcd and Garage. These are test builds on a machine at a load of 40 to 150. Each second the bank erased a customer through the surviving site, and each figure is the longest wait until one was reported as served, in one loss.

| | the store did not stall, s | it stalled, s |
|---|---|---|
| the dismissal alone, with `tcp_retries2=5` | 7.0, 8.3, and 8.0 frozen | **16.9** |
| with `tcp_retries2=3` | 7.4, 7.4, 8.4, and 10.5 at a higher load | **10.7, 12.1** |
| and relief timed from the silence | 6.5, 6.8, 6.9, 7.0, 8.0, and 6.5 and 6.6 frozen | **10.6** |
| and silences timed while a new leader waits for the store | 3.4 with the leader alive, 6.3 to 8.8 in eleven more, and 6.4 and 6.9 frozen | **10.2, 10.4, 10.6** |

So the target is met in 14 of the last 17 losses, and missed by up to 0.6 s when the store stalls. A leader that is lost too costs about 3.5 s, and the dismissal 3 s: 0.7 s until a gateway counts as silent, 1.5 s of patience, and 0.3 s for each call to a near mirror that is gone.

### The store's own stall

If both surviving Garage servers prefer the silent one, every call waits until TCP closes that connection. Nothing is even acknowledged meanwhile. That took 14.4 s with `tcp_retries2=5`, and 7.5 s with 3, which the recipe now has. The price is that any connection of those machines ends after 7 s of silence.

**A wrong guess.** We expected 3 s from that setting, by the kernel's formula. It very likely checks only when a retransmission is due, and those double.

The dismissal's 3 s used to begin only once a change was held up, so they came after the stall. A gateway now counts as relieved from the moment that it falls silent. That gained nothing by itself, since a new leader first waited for the store too. It now times the silences meanwhile. We expected 2 s from the two, and they gained about 0.5, which is within the noise. In the last two such losses the stall ended at 7.7 s, the lease at 9.4, and the wait at 10.3. The leader still dismisses only once its first entry is held up.

## On real processes

`bench/sites.py --rate 500 --hold 24`, with the dismissal alone. It asks both gateways about erased customers all along, and publishes a version during the fault. No run missed a request of about 27,000, lost a decision, scored an erased customer or saw a version go back.

| fault | longest `tribunal erase`, s | before, at other rates |
|---|---|---|
| north lost, back with old disks | 7.5 | 65 to 77 |
| south lost, back with empty disks | 8.0 | 68 to 80 |
| north frozen, and south | 5.1, 8.4 | |
| south unheard by both others, and deaf to them | 7.9, 6.6 | |
| south cut off but for the store, and north | 2.8, 8.2 | |
| north cut off, but not from clients | **23.3** | 51 |

Each new `tribunal erase` gives a silent first embedder 4 s. We did not trace the 23.3 s. In that fault the command can still reach north's embedder, which has no store, and erasures through the surviving site took 8.3 s.

A second recorder, written by a model, ran for three minutes on each of two new seeds, with a lease of 40 s. Sites were killed, paused, cut off both ways and one way, and came back with old or empty disks.

| seed | build | answers | faults | dismissals | it reported |
|---|---|---|---|---|---|
| 890101, anchored | the dismissal alone | 41,007 | 24 | 6 | a training that took 90 s, and 13 answers under P27, an alert that ended at a new version. [Earlier runs](audit-rounds.md) report that too, and we did not look into it. |
| 890102, panels | the last | 42,682 | 23 | 8 | three rollbacks that had no earlier version |

## What is left

- With three members, under the anchored layer, or while the survivor lacks a member, a site's loss still costs a lease.
- The store's stall takes 7.5 of the 10 s. A relay at both ends of each connection between Garage servers could end it sooner, and was not tried. A new leader makes about 25 calls to the store in a row, so without the setting above it needs far longer.
- None of this was run at full size.
- We did not time what the look adds to an answer that waits for the store. With a mirror at the third site, none does after one site's loss.
- A gateway that never reached its near mirror has not registered it, and its site's loss costs a lease.
