# X72. After one stall, each submission asked the store by itself

**Found by** a tester, a model, in 7.0.0.

**Trigger.** A store that answers 80 calls a second stalled for 9 s, under 40 submissions a second. The intake never recovered.

**Cause.** An embedder relies on a reading of its stay for 5 s, and on the approval of the TOML file for 3 s. Once those had run out, every waiting submission made the calls again. That kept the store's queue longer than a reading lasts.

**Fix.** `SharedReading` has one reading under way at a time. All who come during it share the next, and its failure too. It goes on when its caller hangs up, since clients that give up after 4 s would otherwise each begin another. The same mistake was in the check for the served version, in the refusal for want of a version, and in the reads of the TOML file and the tokens, where a folder that hung took a thread for each call. All use it now.

**Cost.** A call that comes during a reading waits for two. Sharing the one under way would let it miss a file that was edited before it was sent.

**Left.** Each erasure still reads the bank's newest entry by itself, as it does with no stall.

**Test.** `intake::stalls::submissions_that_wait_for_a_slow_store_share_each_reading`, in which 7.0.0 had 328 such calls at once, and `shared_reading::tests`.
