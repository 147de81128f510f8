# TD2. A broader prefix hides a mistyped name among the reason codes

A tester, a model, found it while checking the fix for X91. It is open.

**Trigger.** The codes had `days_lates_*`, a typo, and `days_*`. Nothing complained, and 498 customers were given the second code in place of the first. 7.0.0 does the same.

**Cause.** `check_names` in `member/reasons/codes.rs` refuses a name that matches nothing only if some column is left to the bare `*`.

**What to try.** Refuse it if any column falls to a prefix. But judge by the columns of every version that can still be explained: listing a new column already takes the codes from that day's reasons under the earlier version, 935 of them in one trial.

**Test.** `a_mistyped_name_is_refused_although_a_broader_prefix_takes_its_column` is expected to panic.
