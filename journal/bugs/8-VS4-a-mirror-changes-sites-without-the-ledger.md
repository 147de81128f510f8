# VS4. A mirror that changes its `site` while the ledger is away stops its gateway

**Open. Found** by a tester, a model, in the fix of [X90](8-X90-nothing-is-reported-served-after-a-sites-loss.md). The ledger was frozen, and the north's mirror was restarted at the same address with another `site`. The north's gateway refused until the ledger was back. No answer was wrong.

**Cause.** That mirror may not have been told of a dismissal, and its word would now release answers without the store. So `Viewer::on_site` gives up the gateway's key, and a new one needs the ledger. With three members or under the anchored layer no mirror is near, so this cannot happen.

**What to try.** No fix was tried. The log could go on treating the mirror as the gateway's own site's, until the gateway has read the ledger and can take a new key at once.

**Test.** `lost_sites::scoring_outlasts_a_mirror_that_moves_to_the_other_site_while_the_ledger_is_away` is expected to fail.
