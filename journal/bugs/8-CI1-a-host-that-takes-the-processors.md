# CI1. Thirty tests failed while the machine's host took its processors

**Found by** CI, on a commit that had just passed it twice on the same machine.

**How it showed.** The run took 45 minutes in place of 13. For about half an hour, tests that take 10 to 30 s took 130 to 1,580, and 30 failed. Their nodes said that a disk in memory had not answered for 3 s. The 727 tests that came afterwards passed at the usual pace.

**Cause.** Very likely the host of the virtual machine. Afterwards the kernel counted 64,000 processor seconds as withheld since its start, and the run's extra time was 59,000. That counter does not say when they were withheld. The load average had been about 700, and no memory ran short.

An idle cluster's timers and pings take about a tenth of a core, and training runs at a low priority. So with too few processors, 28 tests at once get almost nothing done. We gave 45 tests, a dozen of the failed ones among them, three cores:

| at once | passed | load average |
|---|---|---|
| 28 | 7 in 460 s, when we stopped it | 1,100 |
| 3 | all 45 in 231 s | |

A profile of the first run was flat, with no storm of handshakes or retries.

**Fix.** `.ci/room.py` reads what the host withholds, and fewer tests begin while it does: the usual number less that share, by the worst 3 s of the last minute. That number is now 24 on 32 cores, and not 28. No test, limit or timer has changed, and none is run again. The run's last line says what the host took.

**What is left.** Tests that are under way when the host takes the processors can still fail. One did, with 28 at once and two other clusters beside them, while the host took a fifth for 20 s: a gateway that was held up [refused for overload](6-K46-five-tests-on-starved-cores.md), in `a_lying_embedder_can_make_its_own_member_missing_and_nothing_else`. So can the test of step 91,200, which has needed 190 to 410 s of its 600.

**Test.** None in the suite, since a guest cannot make its host take processors. We fed `room.py` counters by hand, and saw `.ci/one-test` admit six commands two at a time.
