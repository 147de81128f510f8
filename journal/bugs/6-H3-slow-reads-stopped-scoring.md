# H3. A store that was slow to read stopped scoring

**Found by** a tester (a model) of the serving core.

**How it showed.** With 1.5 s for each read, both mirrors came to hold 2 GiB of segments, and the gateways gave 503. A store that was down cost nothing.

**Cause.** A mirror fetched every segment's file from the store before it let the segment go, however far behind it was.

**Fix.** A node converts without asking the store, or waiting for its turn, if a stream has more than eight segments waiting or the node holds over 512 MiB of them. The second bound holds for any number of gateways. Slow puts are covered too.

**Test.** `a_mirror_that_is_far_behind_does_not_wait_for_a_store_that_is_slow_to_read` was seen to fail. The run that first showed it takes 5 GB, and was not repeated.

**Cost.** A mirror that is behind makes and puts files that the store may have already.
