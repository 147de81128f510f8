# L26. A mirror that never heard of a stream leaves a false gap

Found by an independent tester. The fix of L25 caused it.

**How it showed.** One mirror was cut off for 9 s while a stream began. The gateway answered for half a second and lost its disk. The log had every answer, but `decisions --check` failed for good.

**Cause.** A crashed stream now ends only where all of its mirrors agree, and that mirror has no copy from which to say anything.

**Fix.** No answer leaves on a stream until every copy has synced its beginning, and then a confirmation of that. The stream before serves meanwhile.
So a mirror that is cut off never becomes one of a serving stream's copies. [Any two of three disks](../two-of-three.md) has the design.

**Tests.** `mirrors::l26_a_mirror_that_never_heard_of_a_stream_leaves_no_gap`, in `decisions`, and the model check, which finds this gap if a beginning needs only two copies.
