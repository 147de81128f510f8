# A30. A leap across a version that lacks the customer raises no alert (open)

**Found by** a developer (a model), while fixing [E4](6-E4-withdrawal-by-the-bank-ends-a-replay.md).

**How it shows.** The bank's table lacks a risky customer for one version. When they return, payroll has a safe row for them, and no `replay`. Only the bank can cause the gap.

**Cause.** Only peaks that have raised an alert wait for an absent customer.

**Weighed, and not built.** Listing every leaver's peaks takes about 500 bytes each, so one broken table could make gigabytes of header. Reading the kept versions' histories for a run's newcomers costs a pass over each, and covers neither a longer gap nor a return by update. Keeping leavers' rows in shards of their own beside the history should work.

**Test.** `a_leap_across_a_version_that_lacks_the_customer_raises_a_replay` is expected to fail.
