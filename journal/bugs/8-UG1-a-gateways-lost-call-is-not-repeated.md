# UG1. A gateway's lost call to a folder was not repeated

**Found** by a tester, a model, in the fix for [X87](8-X87-one-lost-call-holds-erasures-up.md). The calls that a gateway made to the bank's folder in 2 s never returned, and an erased customer was scored for 51 s. `erase` did not return before that.

**Cause.** A call was repeated only once a later one had overtaken it. But the gateway's few regular callers were all waiting for lost calls themselves.

**Fix.** While a call waits and nothing has overtaken it, the process opens the folder's root every 2 to 8 s. Such a probe counts as a later call. In the tester's script the erasure was then served 2 s after the stall.

**Cost.** Those probes, which keep at most 32 threads while a folder hangs.

**Test.** `a_lost_call_is_made_again_soon_after_the_stall_although_the_process_makes_no_other` in `cluster/src/store/lost_calls.rs`.
