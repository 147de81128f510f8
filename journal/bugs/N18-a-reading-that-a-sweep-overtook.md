# N18. A reading that a sweep overtook saw an erasure without the customer's return

Found by the review of 1.0.0.

**How it showed.** A review read it in the code, and a test that pauses a reader at each of its steps confirmed it.

**Cause.** A sweep drops an erasure together with the row that added the customer again. A reader that had the first pack from before the sweep, and the next from after it, took the customer for erased.
That held for a run's roster, for an embedder that started, and for one that had slept from before the return until after the sweep.

**Fix.** A reading begins again if any object before its last pack has been replaced. An embedder that follows the log reads it afresh if rows beyond its head have been dropped.

**Tests.** `no_reader_that_a_sweep_overtakes_sees_an_erasure_without_the_return` and `an_embedder_that_sleeps_through_a_return_and_its_sweep_forgets_the_erasure`, in `updates`.

**Cost.** One more listing for each reading, and another reading if the log was compacted meanwhile. After eight of those it fails, and says so.

**Heirs.** `no_reader_that_a_thinning_overtakes_sees_an_erasure_without_the_return` has both the reader that stands still and the embedder that sleeps.
