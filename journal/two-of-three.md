# The decision log on any two of three disks

**Problem.** In 4.0.0 a group went to a mirror, then to the gateway's disk, and only then was the next one sent. So an answer waited for up to four syncs and two round trips, and a hung disk stopped its gateway.
Every mirror also turned every gateway's log into Parquet, on one thread, which capped the whole cluster near 500,000 decisions a second. And a mirror that was cut off as a stream began left a false gap for ever ([L26](bugs/L26-a-mirror-that-never-heard-of-a-stream.md)).

**The limit** for a wait is one round trip and one sync, or one and a half when a disk is never idle. For a mirror it is the disk, at about 100 bytes a decision.

## The rule

A stream's copies are fixed when it begins, and an answer leaves once any two have synced it. After a crash, the stream has ended once so many whole copies have spoken that the rest could not have released an answer.
`sequencer/mod.rs` and `closing.rs` hold all of that, with no I/O. The gateway's disk is a line like a mirror's, so going on without it took no code of its own.

**A beginning takes two rounds.** The plan had one: no answer until every copy has synced the beginning. But a copy that holds only a beginning then cannot tell two histories apart.
In one, another copy never heard of the stream, and waiting for its word is L26 again. In the other, the other two answered and were lost, and silence would hide that.
So every copy also syncs a confirmation. One that lacks it closes the stream alone, as empty. One that has it knows that all the others can speak. The stream before serves meanwhile, and tomorrow's is made ready a second before midnight.

**A copy can now be ahead of the answers.** That is why [L1](bugs/L1-a-lost-disk-lost-answers.md) had dropped simultaneous syncs: the store could get more than any closing record counted.
We could have accepted any such surplus, but it is also how an old image of a disk gives itself away. So a finished segment stays locked until its decisions are released, and a torn or restored copy signs a *partial* record, which explains its files and vouches for nothing.

**A group that loses its copies is refused, and not logged again**, since one copy may have it.

**Two sites** change only what counts as enough: a copy on each. When one site has been silent for 100 ms, the groups in flight make do with two copies of the other.
Logging them again in the next stream would repeat them, and hide no less: if that site is then lost, only the ledger knows of either stream.

### The model check

`sequencer/model.rs` runs the shipped sequencer through every order of joins, groups, syncs and mishaps: a line that breaks or leaves, a hurried beginning, a timeout, midnight and a stop.
In each state the gateway crashes, and each disk is intact, empty, torn, a backup or an image from any earlier moment. It checks that one fault loses nothing and states no gap, that no loss is silent, and that nothing sticks.
Three copies with two groups and one mishap have 1.1 million states, and two copies with two mishaps 0.6 million. It takes about 25 s. It found nothing in the rule, and finds each of ten planted flaws, among them the omission of every measure above.

It takes a recovered copy's last file and closing record to reach the store together. A disk that is lost between the two can leave a false gap.

**What got worse.** A crashed gateway's disk no longer closes its stream alone. One loss of power can now tear several copies at once, and two torn copies of three leave the stream `unclosed`.
A torn write looks just like damage to an acknowledged one, and we prefer a false gap to a silent loss.

## Speed

### The wait

These are release builds on a quiet AMD EPYC with 32 cores, at 30,000 a second. The new one also has the lean core and the compact record, so they do not show this design's gain by itself.

In seven alternating turns, with all three copies on one disk, 4.0.0's median wait was 2.06 times ours, ranging from 1.45 to 2.24. **The target was 3, so we miss it.** We have no profile from that machine.
What is left to try is the threads that an entry passes through on its way to a mirror and back, and holding it back while the mirror syncs the one before (`ENTRY_SPACING`). `bench/wait.sh` times such changes. On a busy machine its runs differed thirtyfold, and said nothing.

With a delay added to each sync or packet, in one run each:

| fault | late or unanswered, of 209,631 | p99 of the worst second, in ms |
|---|---|---|
| every disk of the bank takes 20 ms to sync | 0 | 59 |
| both mirrors take 30 ms | 0 | 91 |
| the only mirror is 40 ms away | 0 | 47 |

### Mirrors that only append

A mirror must still be able to mend a store that has been put back. It could keep its raw segments, which are larger and hold the stream's secret. It fetches the gateway's file from the store instead, which also shows that the file arrived intact.

`bench/mirror.rs` plays six million decisions with random IDs to one real mirror, over TLS. In three runs at a load of about 70, it synced 7.4, 7.4 and 6.9 million a second.
With the fetching that is 4.4, 4.1 and 3.2 million, at 0.32 to 0.34 µs of processor each. The target was 3 million. These are bursts of two seconds, so a lasting rate needs a disk that takes about 150 bytes for each.

### A new segment

Its header, its name, and the end of the segment before took four syncs in turn, at every copy at once. That is 120 ms on a disk that takes 30. The writer now syncs whatever it can at the same time, in two rounds, of which the first also carries decisions.

### Reused files and O_DIRECT: not kept

One write and `fdatasync` on ext4, the six ways taking turns write by write, in three runs at a load of about 130. These are µs of processor time. The waits were 1 to 3 ms whichever way, and differed more between runs than between ways.

| bytes a sync | zeros ahead, as shipped | appending | reused | reused, direct | zeros ahead, direct | appending, direct |
|---|---|---|---|---|---|---|
| 1,000 | 67 to 75 | 71 to 78 | 77 to 87 | 55 to 61 | 53 to 60 | 61 to 68 |
| 50,000 | 92 to 118 | 114 to 148 | 108 to 139 | 56 to 73 | 66 to 81 | 76 to 103 |
| 500,000 | 281 to 315 | 239 to 277 | 206 to 217 | 77 to 88 | 144 to 193 | 102 to 117 |

So the best way saves about 13 µs of a small sync, and 0.04 µs a decision in bulk. Reuse would cost a new format, in which stale bytes follow the end, where zeros now tell a crash from damage. A damaged segment would also take other streams' decisions to the store.
Direct writes make the gateway read each segment back from the disk. We kept the format, which also lets the same code read 4.0.0's segments. We did not try `O_DSYNC`: our fault tests slow and fail `fdatasync`, and it would have passed them by.

The journal of updates keeps its own framing too, since it passes over a damaged record where a segment must stop. The two share only `cluster::durable`, for names.
