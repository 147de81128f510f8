# X74. A roster was fetched twice

**Found by** a tester, a model, in 7.0.0. It is part of O26.

**Trigger.** The log was due for tidying while a version's roster was still being fetched. Changed rows waited twice as long.

**Cause.** There were two ways to load a table. Tidying's shared only one that had finished loading.

**Fix.** `Versions::table_of` is the one way. A table has one cell, by its contents, for as long as a version in use or any caller holds it. The copies on the disk are kept by the same list, so one load no longer deletes what another is fetching.

**Cost.** None.

**Test.** `intake::stalls::a_roster_is_fetched_once_although_tidying_wants_it_while_it_loads`.
