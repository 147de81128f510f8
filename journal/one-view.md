# One machine decides what a gateway answers from

## The problem

In 4.0.0 that decision was spread over nine loops and three locks. A request pinned a version, took a roll call, read the backlogs and then checked the floors again, and started over if a switch had come between.
Four functions had to be called in an order that only their comments gave. The simulator ran `Lease`, `Floors` and `Presence`, but inside its own imitation of the code that joins them, which is where most of the bugs had been.

## The design

`commit::view::Viewer` is told what the ledger, the store, the disk and the members said. After each event the driver publishes its `Outlook` and its registration under one lock, so a registration never promises what requests do not yet see.
A request reads the clock once, and takes one `Arc`. An outlook says until when it holds, so a gateway that was frozen finds nobody present when it wakes, although no timer has fired.

| option | outcome |
|---|---|
| The machine also schedules each read, and returns a list of actions | Not built. The only sequence that safety rests on is the record, the store's copy, the head and the store's head. The machine asks for those in turn, as a `Need`. |
| Publish only on a timer | Not built. A yield or a floor would be registered before requests saw it. |
| Publish after each event, with an expiry | Chosen. |

The simulator's `served`, `presence` and `backlogs` protocols drive this machine, with the same seeds and planted flaws as before. `rollout` and `restores` still drive the bare `Lease`, since the model checker must hash every state.

## The anchored layer

With two members missing the panels refuse, and that refusal had also been hiding a restored bank. The anchored layer answers, so the view now withholds the version itself: until all members but one have been heard, and while two disown the ledger.
The existing test for disowning looked only at the last half second, so two members that disowned it and then fell silent would have let an old version through. A member's last word now stands.

## Watching the ledger

Each node has one watch, which only wakes its readers. We did not keep a copy fed by the watch: leases need linearizable reads anyway, and a copy would have to survive restores and compaction. A lost watch falls back to polling.

# Restarts that cost no lease

A coordinator cannot tell a restarted ledger from a restored one, nor vouch for the time before it started. So each planned restart of either held up every `update`, `erase` and roll-out for 64 s.

| option | outcome |
|---|---|
| List the gateways in the bank's store too | Not built. It fails when both are restored, which the wait covers today. |
| The embedded ledger marks its file as it stops | Not enough. A cold backup has that mark. |
| The same, with a note on the node's own disk that the next process removes, and a client that knew the very process before, within 30 s | Chosen for the ledger. To fool it, the whole machine must stop, be imaged, run and be put back within those 30 s, unseen by that client. |
| Gateways register how long they have been connected | Not built. A write may be delayed across a restore, and gateways that restarted just before know nothing. |
| A new connection asks the other nodes, with a random number, and answers are passed on | Chosen for coordinators (`seniority.rs`). |

With etcd, each node now keeps all the servers connected, so restarting them in turn breaks nobody's continuity.

# The idle cluster

Pings were about three quarters of it. These are cores used by a trial of 25 nodes over 10 s, in three runs side by side, on 32 cores at a load of 240 to 390.

| build | in all | gateways | embedders |
|---|---|---|---|
| 4.0.0, release | 0.32 to 0.35 | 0.11 to 0.12 | 0.13 to 0.14 |
| with the watch, in the `timing` profile, which inlines less | 0.48 to 0.49 | 0.20 to 0.21 | 0.17 to 0.18 |
| the same, with one beat for all pings, and a member's embedders taking turns | 0.33 to 0.35 | 0.12 to 0.13 | 0.10 to 0.11 |

Only the last two rows are alike enough to compare, and the two changes in the last were not measured apart. We had guessed that polling the ledger mattered, but its node uses 0.03 either way: what is left there is renewals and pulses.
A slower rate of pings would save more, but would shorten the stall that a member can have without being absent. A gateway of 5,000 customers is ready 0.2 to 0.7 s after it starts, and was in 0.2 to 0.4 s.

# Slow disks and links

These ran at 500 to 2,000 requests a second with updates flowing, on the same machine at a load of 100 to 440. Some quiet stretches missed requests too. Every run is here.

| fault | at first | in the end |
|---|---|---|
| A rollback, while a gateway's disk hangs | | 1.9 s |
| while a member's embedder's does, or the bank's | | 1.3 s, 6.2 s |
| while the leader's does | 14.0 s, which was the whole fault, and 4.1 s | 9.3 s |
| while the ledger syncs in 100 ms | 5.5 s, with two gateways | 4.9 s, with eight |
| while it syncs in 30 ms, with eight gateways | 18.0, 17.9 and 4.9 s | 3.3 s |
| The slowest update, while the ledger syncs in 500 ms | | 6.1 s |
| while every node restarts in turn | | 2.5 s, with 3.4% of requests missed, and 2.2 s, with 0.01% |
| Requests missed behind nginx, with one gateway 300 ms away | 51% and 2.9% | none of 22,002 |
| while its disk syncs in 100 ms | | 23%, where the quiet stretch missed 15%, and 0.4% |
| while the gateways restart 1 s apart | | 0.06% and 0.08%, all late and none refused |

- **A probe of the leader's disk was not enough.** The task that ran it also opened a folder on that disk, and hung with it.
- **Grouped syncs were not enough.** A busy member counts as late while each entry is written, and on a slow ledger that is most of the time. Each such glimpse put the switch off. The leader now waits up to 400 ms for a gap. A feed that leaves none could still delay it.
- **A short timeout in nginx also strikes out a sound gateway that stumbles.** Requests then reached the distant one, whose 429s were passed on. They now go to the next. The load fell between those runs too, so the gain is not all from that.
