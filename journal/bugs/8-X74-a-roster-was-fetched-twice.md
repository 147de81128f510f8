# X74. A roster was fetched twice

**Found by** a tester, a model, in 7.0.0. It is part of O26.

**Trigger.** The log was due for tidying while a version's roster was still being fetched. Changed rows waited twice as long.

**Cause.** There were two ways to load a table. Tidying's shared only one that had finished loading.

**Fix.** `Versions::table_of` is the one way. A table has one cell, by its contents, for as long as a version in use or any caller holds it. The copies on the disk are kept by the same list, so one load no longer deletes what another is fetching.

**It came back, and worse, beside X71's fix.** On a full link the roster's reads counted as slow, and each was repeated up to four times at the same server. The store sent 28 MB for a roster of 3 MB, and no row was served in 120 s. A download that has begun now gets one repeat, and only at another server: `store::calls::tests::a_download_over_a_full_link_is_repeated_once_at_most_and_never_at_its_own_server`. Several addresses behind one full link can still fetch it twice.

**Cost.** None.

**Test.** `intake::stalls::a_roster_is_fetched_once_although_tidying_wants_it_while_it_loads`.
