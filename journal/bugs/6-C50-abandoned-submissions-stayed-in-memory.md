# C50. An embedder whose disk hung kept every abandoned submission in memory

**Found by** a tester (a model) of the core.

**How it showed.** One caller sent a file of 3 MB again after each timeout. The embedder grew by 19 MB a try, to 1.6 GB after 80, although the manual gives a limit of 800 MB.

**Cause.** The queue for the log had no bound, since each waiting call holds room. But a caller that left gave up its room, and its rows stayed in the queue until the hung write ended. A feed's rows waited in the same way, at two places.

**Fix.** A submission leaves the queue with its caller (`intake/line.rs`), and a feed's group with the last of its callers.

**Test.** `what_a_caller_has_given_up_is_freed_although_nothing_is_taken` covers the new queue. The tester's script now sees it grow by 78 MB, against 72 on a sound disk.

**Cost.** None.
