# U100. A test compared the panels of a member that was named as missing

Found by a run of all the tests on two cores.

**How it showed.** `updates_and_erasures_outlive_a_retrain_a_refresh_and_every_rollback` failed once. Payroll had missed a rollback and had just come back, and a `degraded` answer that named it as missing still had its older row.

**Cause.** The test was wrong. A member that has yet to give its updates under a version is missing, and its data may then be out of date. The test compared its panels at the first try after it woke the coordinators, and on a fast machine payroll had caught up by then.

**Fix.** At that one step, payroll's panels are compared only if the answer counts it as present. The test still waits for full answers, and compares every panel in those.

**Cost.** None. The system has not changed.

**Checked.** An independent reviewer found that the test was wrong, and that the new one is as strict about all that is promised.
