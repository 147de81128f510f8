# UZ5. One start at an odd minute still turns off the check for local midnights (open)

**Found** by a tester, a model, in the fix for UR1. One period that began at 14:37 let a file of local midnights in UTC pass, so loans got their own month's rows. `doctor` also passes the labels `Etc/GMT+0` and `Etc/Universal`.

**Cause.** `AsLocalMidnights` asks that all of a file's starts fit.

**What to try.** Ask that most do, and know a zone by its offset.

It has no test yet.
