# C7. Python's `Intake` gave up before a dead gateway's lease ended

**Found by** a tester (a model) of the clients.

**How it showed.** With one gateway dead, `update` raised `Unavailable` after 60 s. With `deadline_s=1` and silent embedders it took 8 s.

**Cause.** The default was shorter than the 64 s that a lease can take, and no attempt was capped by the time left.

**Fix.** The default is 90 s, and each attempt is capped. A large body gets its time to be sent on top.

**Test.** `test_by_default_it_outlasts_a_dead_gateways_lease` and `test_no_attempt_outlasts_the_deadline`, in the Python client, were seen to fail without the fix.

**Cost.** With every embedder down, a call fails 30 s later.
