# L10. An old stream could be taken out of the store unnoticed

Found by a developer while fixing [L8](L8-a-stream-could-be-rewritten.md).

**How it showed.** Someone who could write to the bank's store deleted a stream and its entry in the index, and might add another in its place. If 4,096 streams had begun since, which takes ten gateways about a year, `--check` passed.

**Cause.** Outside the store, only the ledger knew which streams there had been, and it kept the latest 4,096. It cannot keep every name, since a mirror that keeps restarting begins a stream every few seconds at each gateway.

**Fix.** Before a stream leaves the ledger, a gateway stores a list of its day's streams under `decision-days/`, and puts the list's digest in the ledger. That is one entry a day, however many streams there are.
A search expects every stream on such a list.

| if | then |
|---|---|
| the store is put back, and lacks the list | The day's part of the index has the same digest, and stands in for it. |
| the list is gone, and the index has changed | The day is an `unlisted` gap. Its digest is never replaced. |
| the ledger is put back | It names an earlier list, and none is ever deleted. |
| two gateways make a list at once | The entry is changed by compare-and-swap, and only a gateway that has seen its list there removes streams. |

**What remains.** A ledger that is lost forgets the digests, as it forgets the latest streams. If 4,096 more streams begin in one outage of the store, the oldest leave the ledger without a list, since a full ledger would stop everything.
In both cases the index still shows an accident.

**Test.** `decision_log::a_stream_is_known_outside_the_store_however_many_have_followed_it` used to look for the name in the ledger. It now has a real gateway retire the stream, and holds `--check` to it. It was seen to fail without the fix.

**Cost.** About 100 bytes a day in the ledger, and a list a day in the store, from when there have been 4,096 streams. `--check` has a new kind of gap.

**Attacked.** An independent tester saw it catch a removed stream, and found L21.
