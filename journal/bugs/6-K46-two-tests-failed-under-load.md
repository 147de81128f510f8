# K46. Two tests failed on a busy machine

**Found by** runs of the suite at a load average of over 200.

**How it showed.** The test of joined shards never ended. In the test of a lying embedder, one request got no answer within 5 s, in 12 of 32 runs.

**Cause.** A cache writes its copies of shards only while somebody holds the object, and the first test dropped that before it waited for them. In the second, the liar encodes replies of 16 MB on the test's two threads, which its clients need too. We saw those threads busy for up to 87% of the time, but did not catch a request waiting there.

**Fix.** The first holds the object, and the second has sixteen threads. Neither's faults, limits or assertions have changed.

**Test.** `shards_are_joined_in_memory_or_on_disk_and_a_damaged_one_is_found_out` and `a_lying_embedder_can_make_its_own_member_missing_and_nothing_else`.

**Cost.** None.
