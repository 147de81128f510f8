# Head starts for a night and a rollback

## The problem

At 250 million customers a first night of `ab2e9b51` took 753 s, against a limit of 309 and a target of 600. Its stages took turns at the stores.

| s | what happened |
|---|---|
| 60 | The leader read the IDs and labels. |
| 103 | It stored 10 GB. The last 35 s went on small shards, eight at a time. The members' stores were idle. |
| 63 | It sent each member the roster. All stores were idle. |
| 150 to 255 | Each member put the roster and its table. The slowest store took 30 MB a second. |
| 32 | Training and the refit. |
| 58 | Members sealed. They read 6 GB back, of which 4 were the roster. |
| 96 | The leader bundled and examined, on 3.5 of 8 cores. The members' stores were idle. |
| 87 | Six nodes fetched the bundle, among them the leader, which had just made it. |

A rollback after 5.4 million changed rows took 164 s. In 67 of those, gateways and coordinators fetched what their disks had held a minute earlier.

## What the fixes of release 8 cost

Training from dated histories may take a tenth longer than in 7.0.0. On a quiet machine with 32 cores, 600,000 customers over 36 months took 6.9, 6.7 and 7.0 s in 7.0.0, and 7.0, 6.8 and 6.8 s in `289c3179`. The extra pass is made only over a history that never changes.

In `bench/refresh.py`, with 2 million customers and test builds on a busy machine, a refresh took 11.8 and 11.3 µs of processor time a customer in 7.0.0, and 13.2 and 12.8 in `ab2e9b51`. Nearly all of the difference is the coordinator's, in examining, the report and the roll-out. The scoring of every customer runs on all threads, and the report's share does not grow with the book. At full size the first night was no longer than 7.0.0's 762 s.

## What changed

The last column is worked out from the table above. It was not measured.

| change | why it is safe | expected at full size |
|---|---|---|
| **The leader sends the roster while it is still storing it**, and members put it in their stores as it comes. | Nothing reads those shards until a term names them by digest. Nobody waits for the call, so no member can cause a pause before the pin. | The slowest store begins 165 s earlier. |
| The labels are stored beside the roster, 32 small shards at a time, and are not fetched again. | | up to 30 s |
| **Members read the roster back while the bank examines**, and not while they seal. Small shards of a table are read 32 at a time. | The check is later than it was, and still comes before the candidate is nominated. | 30 s |
| The alerts' history is compressed, to under half. Sixteen shards are examined at once, and not eight. | Shards of earlier releases are still read. | 25 s |
| **A node's disk holds a [spare version](../crates/bundle/src/spare.rs).** Gateways fetch the next roster once the tables are made, and keep the last version's copies until another run begins. Coordinators keep whichever of those rosters they have. | Every copy is checked against the manifest when it is loaded. The spare is one that the bank's store keeps too, and erasures are applied over it as before. | 35 s of a night, and 40 of a rollback |
| Tidying the archive fetches its two rosters one shard at a time. | Nobody waits for it. | After a switch, each trainer read 200 MB a second, and changed rows waited 20 to 29 s. |

A disk needed room for two versions already, so no peak should rise. But a gateway's disk now stays at its peak between runs.

## Figures

    python3 bench/slow_night.py NEW OLD --customers 2000000 --rates 12 33 --rounds 3

Each member's store takes 12 MB a second and gives 33, and the bank's twice that. A call takes 10 to 60 ms. No rows change, so the rollback has no backlog. The builds took turns, every run is listed, and all gave the same digests. **The changes were not timed one by one.**

These are test builds on a machine at a load of 400 to 600. Training and the refit are left out, since they only measure that load.

| seconds | `ab2e9b51` | `289c3179` |
|---|---|---|
| a first night: ingest | 22.1, 17.4, 15.5 | 14.4, 13.9, 13.7 |
| sealing | 13.5, 10.4, 11.1 | 9.2, 10.6, 8.9 |
| roll-out | 8.3, 7.5, 7.6 | 5.6, 5.8, 5.3 |
| a night that refits, in all | 39.5, 32.7, 33.1 | 27.2, 28.2, 25.5 |
| a rollback | 8.4, 8.5, 7.9 | 4.1, 3.9, 4.6 |
| MB into and out of the bank's store: the first night | 351 and 866 | 309 and 725 |
| out of it in the rollback | 486 | 242 |

These are release builds on the quiet machine. **Much of this gain is from other work in release 8**: 7.0.0 read 1,900 MB from the bank's store in the first night, and `ab2e9b51` already only 866.

| seconds | 7.0.0 | `289c3179` |
|---|---|---|
| a first night | 50.7, 52.1, 50.6 | 29.7, 29.6, 30.6 |
| a night that refits | 35.0, 34.5, 36.8 | 20.5, 20.5, 20.8 |
| a rollback | 20.7, 19.9, 21.1 | 3.7, 3.8, 3.6 |

Both nights have the same roster there, which a coordinator had mapped anyway. So what it keeps counts only in the first night.

With 1.2 million customers we killed both coordinators, one member's trainers, all trainers or both gateways, during an ingest or a seal. Each of the five refreshes gave the same digest.

## Not built

| option | why not |
|---|---|
| Open the term before the roster is pinned | A member could then pause the run and unseat the leader, and so choose when the bank's file is read. |
| Have the bank's own trainer store the roster early | It shares the store that the pin waits for. |
| Read the roster back during training | Damage in a long training would go unseen. |
| Send a seal while it is being made | The member's notes of what it has disclosed must come first, and sending takes only seconds. |
| Keep the carried history on the leader's disk | That disk peaks at 22.6 of 24 GB. |
| Have the standby fetch the roster early | If it took over meanwhile, its disk would hold the roster twice. |
| Skip the rosters when two tables are identical | Only a benchmark's are. |

## What stands in the way

- **The slowest member's store.** It must take a roster of 4.5 GB and 3,815 small shards, which is about 250 s of its time, and it now begins after 60 s. Only less work can shorten that: larger shards for a narrow table, or a roster stored as its changes. Both change what every reader of a table expects.
- **A rollback still reads the whole bundle back**, for 23 s, so that it spends no number on a version that a new gateway could not load. Coordinators then fetch the embeddings and two histories.
- If a leader dies before the pin and the next one makes another roster, the first one's shards stay in the members' stores for as long as that version's roster does.

## Wrong guesses

We first counted each early piece as a sign of life, as the term's supply does. Such a sign lapses, and would have shown as a pause before the pin.
Gateways first fetched the roster as soon as it was pinned. That is when the bank's trainer needs the store most.
