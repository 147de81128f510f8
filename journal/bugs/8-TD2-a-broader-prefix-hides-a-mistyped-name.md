# TD2. A broader prefix hid a mistyped name among the reason codes

**Found by.** A tester, a model, while checking the fix for X91.

**How it showed.** The codes had `days_lates_*`, a typo, and `days_*`. Nothing complained, and 498 customers were given the second code in place of the first. Listing a new column, on the other hand, took the codes from 935 reasons under the earlier version.

**Cause.** A name that matched nothing was refused only if some column was left to the bare `*`, and was judged by one version's columns.

**Fix.** It is refused if any column is left to a name with a `*`. It is excused if another kept version, or today's table, has it *beside* all of those columns. Having it anywhere would not do, since a renamed column would then fall to `*` in silence.

**Cost.** A file with a prefix, and with a name that the member has never had, is now refused.

**Tests.** In `reasons::codes::tests`, `a_mistyped_name_is_refused_although_a_broader_prefix_takes_its_column` and `a_name_may_be_of_a_column_that_has_come_or_gone_but_not_of_one_that_was_renamed`.
