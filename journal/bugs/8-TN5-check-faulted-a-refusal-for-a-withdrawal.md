# TN5. `check` faulted a right refusal while the bank's withdrawal waited

**Found** by a tester (a model) in 7.0.0. With the coordinators down, gateways refused customers whom the bank had withdrawn, and `check` called all 35 refusals broken promises.

**Cause.** A gateway refuses for a waiting erasure or withdrawal, and `check` knew only of erasures.

**Fix.** It counts both.

**Cost.** None.

**Test.** `a_customer_is_rightly_refused_while_the_banks_withdrawal_waits`.
