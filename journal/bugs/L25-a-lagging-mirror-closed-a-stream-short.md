# L25. A mirror that lagged closed a stream short, and hid the loss of its last answers

Found by an independent tester.

**How it showed.** One mirror was cut off for the last 0.2 s of scoring, and the gateway and the other mirror were then killed. The log lacked up to 36 answers that the client held, and `decisions --check` exited 0 with no gap. If the two disks were lost, that was for good.

**Cause.** An answer leaves once any one mirror has it. But every mirror whose call broke wrote a closing record at its own count, and a search believed that unless the ledger's count, which is up to a second old, was higher.

**Fix.** The gateway gives each of a stream's mirrors a numbered *seat*, and tells it how many there are. A mirror keeps that in its segments, and signs it into the closing record that it recovers.
A stream has ended only if every seat has given such a record, or if one record comes from a copy that cannot have missed a group: the gateway's own, or that of a mirror which was told of the end. Otherwise it is `unclosed`. The rule is `Closing::proven`.

So a gateway's kill leaves no gap once its mirrors have sent their copies. If one mirror is dead too, the gap closes when either that mirror or the gateway starts again on its disk.
Segments and closing records from 3.0.0 have no seat, and count as they did.

**Tests.** `l25_one_of_two_mirrors_cannot_say_where_a_stream_ended` and `l25_a_gateways_own_disk_says_where_a_stream_ended_without_its_mirrors`, in `decisions`, were seen to fail without the rule. A third shows that a mirror which is told of the end needs no other.
`no_answer_goes_with_a_gateways_disk_although_the_store_was_down_and_each_mirror_failed` now waits until the mirror that it freezes has begun the stream, for the reason below.

**What is left.** A mirror that is cut off before another joins its empty stream, or before a new stream begins, knows nothing of what follows. If every other copy is lost before the ledger is told, no survivor could notice.

**Cost.** If the gateway's disk is lost, and one mirror's copy is lost, torn or was never begun, the stream stays `unclosed` even if the other mirror had everything. The store then holds just what it would after a real loss.
A crashed stream has one closing record for each mirror. The call to a mirror has two more fields and one more kind of entry. No answer waits longer.
