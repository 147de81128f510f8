# A quick CI

**The problem.** A clean `.ci/run` of 6.0.0 took 29 minutes on 32 cores: 2.5 for the lints, 3 to build, 16 for the 785 tests on real processes, and 7.5 for the other 38 test programs. The aim is 15, and 8 for the tests alone.

All figures below are from 32 virtual cores that were busy with other builds and tests, so each has its load average. Trust the processor seconds more than the others.

## Where the time went

Each test of 6.0.0 ran in a process of its own, under a parent that added up the processor time of everything that it started.

| tests that were timed | load | seconds, summed | processor seconds | the costliest, in processor seconds |
|---|---|---|---|---|
| 261 of those on real processes | 120 to 210 | 3,926 | 3,242, with a median of 10 | 61, for consortia of three, five and eight |
| 935 others | 30 to 500 | 2,788 | 1,192 | 108, for the simulator's flaws in updates |

We had guessed that a cluster mostly waits, on a fifth of a core. But 12 processor seconds a test make 9,700 in all, which is 0.6 of a core for each of 16 clusters, and five minutes of the whole machine. So more clusters at once would not have been enough, and each had to cost less.

`perf` on three ordinary tests showed 17% in the kernel's zeroing of pages, about 20% in unoptimised copies of `core`, `alloc`, Tokio and `h2`, and 13% in P-384.

## What each change gained by itself

"The sample" is four ordinary tests on real processes, run together.

| change | measured on | before | after | load |
|---|---|---|---|---|
| No huge pages for the nodes' allocator | the sample's processor seconds, once | 51 | 40 | 95 |
| | its largest processes, summed, in MB | 842 | 404 | |
| Clusters in memory | the sample's seconds, summed, once | 27 | 23 | 85 to 100 |
| | its processor seconds | 56 | 51 | |
| The roles at level 1 | the sample's processor seconds, alternately | 39, 40 | 31, 35 | 50 to 80 |
| | tiny steps of training a second | 339 | 615 | 67, 84 |
| A cluster on four cores in place of 32 | the same | 497 | 831, 805 | 115 to 150 |
| The fault-free run beside the test of step 91,200 | seconds before that test can begin | about 36, at 2,500 steps a second | 0 | 430, at a raised priority |
| The lints beside the build | not timed | 2.5 minutes | what they add to the build | |
| All programs at once, longest first | not timed | 16 clusters, and one program at a time | | |

Twelve tests that ran both before and after all of these fell from 174 processor seconds to 123.

**Huge pages.** The allocator asks for pages of 2 MB, which suits a real node. A test's two dozen small ones pay to zero them, and hardly use them. Tests that weigh a node's memory keep them, since they would otherwise be easier to pass. So do the tests of disks, which also keep a real disk. `.ci/one-test` knows both kinds by their names.

**Level 1.** An `async fn` is compiled by the crate that awaits it, and `tribunal` awaits every role. To optimise that crate is also to optimise its tests, which are already the last and longest step of the build. So the trainer, the embedder and the coordinator now return boxed futures, and `control`, `member` and `coordinator` are optimised. At a load of 130, `member` then took 165 s to compile, and the program only 16 s.

**Step 91,200.** This test takes 182,000 steps within one limit of 600 s, so it needs 304 a second. [It had failed](bugs/6-K49-small-steps-on-a-busy-machine.md) on busy machines. Confining it to four cores is not enough: at a load of 300, with those cores shared, it took 160 steps a second, since the threads that train run at a low priority. So no other test may use them until it ends. With a raised priority standing in for that, it passed in 259 s at a load of over 400.

**The tutorial's test** has the default timers, by which a gateway that is held up [refuses for overload](bugs/6-K46-five-tests-on-starved-cores.md) rather than blame a member. That is right, so the test now runs first and alone. `one_missing_member_degrades_answers_and_two_refuse_them` can meet the same refusal, but only if its gateway is held up for a second. It is unchanged.

**How many at once.** It was seven for every eight cores: 28 on 32 cores, and one on two, as before. It is now [three for every four](bugs/8-CI1-a-host-that-takes-the-processors.md). Each also needs 1.5 GB free. 18 clusters took about 14 GB and 4,000 threads. `NEXTEST_TEST_THREADS` sets another number.

**nextest** gives each test a process, which lets it order them across programs. The cost is that about 66 tests of training each work out their fault-free digest again, for about 5 processor seconds. `cargo test --workspace` still runs everything, one program at a time.

## Whole runs

| run | at once | beside it | tests | all | failures |
|---|---|---|---|---|---|
| `.ci/test` | 28 | other builds and clusters | about 8.5 minutes, but for a test that hung | | 5, from new rules or documents |
| `.ci/test` | 28 | the same, at a load of up to 640 | 11.1 minutes | | 4: three from the alerts' new rule, and a stack that overflowed |
| `.ci/run`, from a clean clone | 39 | two small clusters | 9.6 minutes | 13.8 minutes | none |
| `.ci/run`, already built | 28 | a demo, at its start | 8.8 minutes | 9.1 minutes | none |

In the clean clone, the build with the lints beside it took 4.1 minutes, where the two had taken 5.5 in turn. Its 39 tests drove the load to 460. `between_runs_a_standby_takes_over…` then passed only as the others ended, after 564 s of its 600, where it had taken 35 s and 120 s. The likely cause is its relay, which looks each caller up among all the machine's sockets. So it now runs alone, in 8 s, and 28 tests run at once.

## What we did not keep

| option | numbers | why not |
|---|---|---|
| 32 tests at once, with no other change | The load passed 500. | Each test that computes starts a thread for every core, and they starved the nodes. They now get four. |
| Every cluster on two cores | The sample took 32 processor seconds in place of 46. | Gateways and embedders would have one thread each, which hides races. |
| An allocator that never gives memory back | 45 in place of 51 | It gains less than small pages, and holds more. |
| P-256 for certificates, in place of `rcgen`'s default of P-384 | up to 13%, by the profile | The users' keys are not the tests' to choose. |
| Shorter leases and timers | not tried | Every test keeps its own. |
