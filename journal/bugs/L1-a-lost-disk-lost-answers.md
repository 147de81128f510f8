# L1. A gateway's lost disk lost answers that clients held

Found by the review of 1.0.0.

**How it showed.** In `lost_gateway_disk_loses_answered_decisions.py`, a wiped disk lost 229 of 3,405 answers, and all 1,833 that were given while the store was full.
`decisions_have_no_second_copy_through_one_nodes_fault.py` also freezes and wipes each of the bank's other nodes.

**Cause.** The writer released a group after one sync of its own disk, and the store had the record only seconds later.

**Fix.** Each of the bank's embedders is now a mirror (`decisions/src/mirror.rs`), and a gateway keeps a call open to each (`mirrors.rs`, `gateway/src/mirroring.rs`).
The writer sends a group to all of them, waits for any one to sync it, syncs its own disk, and only then releases the answers and takes the next group.

- A mirror holds a stream from its first decision or not at all. When one comes or goes, the gateway begins a new stream, so nothing ever catches up.
- Mirrors always convert and send their segments, which gives the same files under the same names. Nobody takes over from a dead gateway.
- A stream is announced only once a mirror has it. Otherwise the loss of a disk with an empty stream would be a gap for ever.
- A mirror tries its disk before it offers itself, and one that keeps failing is called ever less often, since each return costs a stream.
- A mirror that is stopping says so, and is let go between two groups. Decisions wait up to 2 s for another after the last has gone.
- Only the bank's embedders serve the call, and only its gateways may make it. A mirror takes 256 calls and messages of 128 KiB, and leaves 256 MiB of its disk free.
  A gateway drops one that is 64 MiB behind.

The audit now excuses a loss or a gap only if a mirror's disk went too. It allows replies 2 s more in the first 250 ms of a silence of *all* the bank's embedders,
since a gateway cannot yet tell that from a slow sync. The Helm chart gives every embedder a volume, and keeps the bank's off its gateways' machines.

**Tests.** `decisions/tests/log/mirrors.rs`, and on real processes `decision_mirrors::no_answer_goes_with_a_gateways_disk_although_the_store_was_down_and_each_mirror_failed`.

**What was tried and dropped.** At first the gateway and its mirrors synced at the same time. Then a killed gateway could hold one group that no mirror had. If its disk came back damaged,
the store would get more than any closing record counted, and the stream could never be closed. So the mirror goes first.

A quota for the call alone was not possible, since bytes are counted on the socket before a connection has made any call. The bank's quota at its own embedders was widened instead.

**Attacked.** An independent review ran these under load on real processes: a mirror that was killed every second or so, one whose disk filled, one whose disk was wiped under it, one frozen for 12 s,
one cut off while the gateway's disk was wiped, a gateway that fell silent, every gateway and mirror killed at once with one disk wiped, and requests too large for a mirror's message.
No answer was lost, repeated or changed, no one mirror's fault cost a refusal, and `--check` passed. The witness was clean with seed 4711 and `gateway-disk,log-disks,kill,pause`.
Who may call a mirror was read, and run only through the test above. A mirror whose disk hangs was only read. `nothing_is_released_without_a_mirror_or_counted_before_one_has_synced_it` fails if the writer does not wait.

It found one new bug. A node with a damaged segment names no file before its next one, so it sends a rival chain. Whenever the search followed that chain, a whole log was `unchained` for ever.
A file that names none now says nothing against the one before it, which helps no forger, who must still rewrite every later file. `a_segment_that_is_damaged_on_one_disk_is_no_gap_whichever_chain_is_followed` failed before that.

With both mirrors frozen for 4 s, the applications in flight were refused after 2.01 s at most, and one of them turned up in the log as an answer, as after any sync that takes too long.
Refusing them within 150 ms would refuse every slow sync too. But the audit had stopped checking them at all, and now holds them to the log's timeout and 150 ms.

**Attacked again.** A second review altered files in a real store and took out the links of the files after them, to pass them off as a chain begun anew. `decisions --check` failed each time, as it did for a damaged link.
Whoever can also rewrite the closing record passed, as before. From reading alone, so did a forger of the one file that comes just before an honest new beginning, if no other copy of the next file names it. [L8](L8-a-stream-could-be-rewritten.md) has since fixed both.

It also read two changed checks. The lab's attack with a member down (`Plot::absentee`) now picks a member other than the bank, without which every answer is refused and the attack would show nothing. It is as strict.
The audit's 2 s more is a real loosening, and a cost of this fix. It is held to the first 250 ms of a silence of the bank's embedders, those replies are still counted, and a planted fault shows that a later one fails.

**Cost.** Each answer waits for a round trip within the bank and two syncs, one after the other, where it waited for one sync. A gateway with no mirror refuses, after at most `log_timeout_ms`, and is not ready.
If a stream's only mirror dies, the group in flight is refused. The store is sent each file once by every mirror as well. After a crash it may hold a shorter rival of a file, which those who read the files
directly see as repeats. There is a new call, in `proto/mirror.proto`, so the bank must upgrade its embedders before its gateways. The bank's embedders need a lasting disk, and see who applies.

`bench/costs.sh` was run three times on each build, in turn, on a quiet machine with 32 cores. The second build has the other fixes too, so not all of the difference need be the mirrors'.

| | `0014f4e` | with the fixes |
|---|---|---|
| on time, of 900,000 at 30,000 a second with a gateway killed | all, each time | all, each time |
| scoring, p50 in ms | 1.37, 1.41, 1.39 | 3.01, 3.51, 3.46 |
| scoring, p99 in ms | 3.37, 3.28, 3.30 | 6.86, 8.27, 8.33 |
| scoring, p99 of the worst 10 s in ms | 3.58, 3.93, 3.72 | 7.26, 9.00, 10.18 |
| 10,000 updated rows a second, p99 until durable in ms | 30, 21, 22 | 23, 25, 24 |
| the same, p99 until served in ms | 1,243, 1,260, 1,243 | 1,342, 1,364, 1,367 |
| training in s | 8.2, 8.3, 8.1 | 8.1, 8.8, 8.1 |
| processor time of the whole script in s | 255, 256, 255 | 278, 293, 286 |
