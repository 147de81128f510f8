# VT8. `review fairness` merged lettered groups

**Found** by a tester, a model, in the fix for UT2. Among the codes A to Z, N joined F and Y joined T. F's approvals were told as 35%, and were 0%.

**Cause.** A column with no and yes in two spellings was a flag, and `F`, `T`, `N` and `Y` make two spellings.

**Fix.** Letters follow the rule that digits had. `F` and `T` are codes beside any other letter but `U`, and `Y` and `N` are beside two others.

**Test.** The unit test in `preprocessing/groups.rs`.
