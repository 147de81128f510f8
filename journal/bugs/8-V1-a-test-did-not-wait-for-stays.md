# V1. A test removed a folder that was not yet there

**Seen** once in a full run of CI: `a_new_gateway_allows_for_a_forgotten_embedder_of_which_its_peer_never_heard` failed in `remove_dir_all` after 1.3 s.

**Cause.** Embedders write their stays to the stores in the background, and must have done so only before they acknowledge an update. On a fast machine the test killed both before either had written. The product was right.

**Fix.** That test and its four sisters first wait until both stores have both stays. No assertion, limit or workload changed.
