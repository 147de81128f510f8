# K49 and K28. Trainings outlasted their waits on a busy machine

**Found by** our own tests and the witness.

**How it showed.** The test of step 91,200 ran out of its 600 s, and took 502 s in another run. The witness's trainings have outlasted their waits, lately with the seeds 640101 and 640201, where runs of 1,001 steps took 63 and 95 s.

**Cause.** Each step is a round trip between processes, so a tiny step takes as long as the scheduler needs to wake them. We read the step every 15 s while the machine's load rose. It stayed in one term, and rose in every reading.

| load average, on 32 cores | 40 to 60 | 80 | 95 to 110 |
|---|---|---|---|
| steps a second, in the tests' build | 310 | 260 | 150 |

We had guessed that recomputing after a lost store is slower than the first pass. It is not. These are release builds on a quiet machine, run alternately, with four rows a step and a commit every 20.

| seconds | 5.0.0 | 6.0.0 |
|---|---|---|
| to step 30,000 | 22, 22, 28 | 20, 24, 23 |
| from an emptied store to step 32,500 | 21, 22, 24 | 20, 21, 21 |

**Fix.** None, since nothing hung. The test and its limit are unchanged, so it still fails on a machine that is busy with other work.

**What is left.** The slow refreshes of K28 take no steps, and their logs are gone. We have not seen them again.

`updates_and_erasures_outlast_the_banks_signing_key` failed once at a load of 300, since its `erase` gave up after 60 s, while the training that it waited for was still running. It now sends that again under the same ID, on that one error alone. So it no longer requires the training to end within 60 s.
