# TW1. A read never left a server that trickled

A tester, a model, found it in the first fix for X71. No release had it.

**Trigger.** One of three addresses of a bucket was behind a link of 500 kbit/s. A `refresh` of 6 s took 21 s, and once over 125 s.

**Cause.** Each chunk of a download began a new step, so a read that got a packet every 100 ms was never slow.

**Fix.** A download makes a step only with 256 KiB.

**An attempt to break it.** On a busy machine, the tester's script passed twice, but once a refresh of 2.7 s still took 16.8 s. 7.0.0 took 6.3 s for 3.7 s.

**Cost.** If every server is that slow, reads are repeated until the budget is spent.

**Test.** `store::calls::tests::a_download_that_trickles_is_repeated_and_one_that_flows_is_not`.
