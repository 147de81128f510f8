# X81. Each short pause had all additions sent again

**Found** by a tester, a model, in 7.0.0. With 3 million added customers, about the fourth pause of 5 s had an honest member named for its quota, and held its rows up for a minute.

**Cause.** After one slow call, the coordinator forgot what the embedder held, and sent every roster change again at the member's cost. A new leader did the same.

**Fix.** A question now has a checksum of the roster changes that it leaves out. An embedder that has yet to say what it holds is sent none, and keeps its own if they match.

An embedder that restarts does need the whole list, and so does each new version. The fourth restart would have been a breach as well, so a list now costs at most 500,000, however long it is. [The decision](../what-a-member-is-charged.md) has the options.

**Tests.** `intake::quotas::an_embedder_that_pauses_is_not_sent_the_additions_that_it_holds`, `a_list_is_kept_only_if_it_is_the_coordinators` and `a_dozen_restarts_with_the_longest_list_are_no_breach_but_endless_ones_are`.

**Cost.** 8 bytes and one hash for each roster change, at coordinators and embedders. An embedder that lacks some is asked once more before it is sent them.
