# L26. A mirror that never heard of a stream leaves a false gap

Found by an independent tester. The fix of L25 caused it. **It is open.**

**How it showed.** One mirror was cut off for 9 s while a stream began. The gateway answered for half a second and lost its disk. The log had every answer, but `decisions --check` failed for good.

**Cause.** A crashed stream now ends only where all of its mirrors agree, and that mirror has no copy from which to say anything.

**Why it is not fixed.** A mirror with no copy looks the same as one whose disk was lost with more on it. To tell them apart, it would need a lasting record of the age of its disk, and to be asked about each unclosed stream. That was not built.
L25's fix stays, since that bug lost decisions in silence. The audit does not excuse this gap, so a campaign may now and then report it.

**Test.** `mirrors::l26_a_mirror_that_never_heard_of_a_stream_leaves_no_gap`, in `decisions`, is expected to fail.
