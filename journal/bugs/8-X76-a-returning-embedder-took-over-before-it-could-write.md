# X76. A returning embedder took over before it could write

**Found by** a tester, a model, in 7.0.0. It is part of O26.

**Trigger.** The bank's writer paused for 2 s while its peer was fetching the roster. Nothing was acknowledged for 25 to 45 s.

**Cause.** Any request took over from a silent writer. The new writer then waited for the roster before its commit, and a probe showed only commits.

**Fix.** [The role's task](../the-writers-role.md) at one of the bank's embedders that lacks the roster waits 3 s for a silent writer, and never deposes one that answers. If it does become the writer, a peer that has the roster takes over once a call has waited there for 1 s.

**Where this leaves the ruling.** It has an embedder bid only once it could write. One that is loading can take most submissions, and its roster may be lost for good, so with no other writer it must bid. Erasures and repairs would otherwise stop.

**Cost.** With the writer dead and the only peer loading, the first call waits 3 s.

**Test.** `intake::stalls::a_writer_that_is_still_loading_the_roster_loses_the_role_to_one_that_has_it`, and `an_embedder_that_is_loading_leaves_the_role_to_a_writer_that_pauses` in `commit/tests/role`.
