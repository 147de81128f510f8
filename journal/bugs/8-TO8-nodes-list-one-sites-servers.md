# TO8. `doctor` passed nodes that list only one site's servers

**Found by.** A tester, a model, in this round.

**How it showed.** It said that the bank would outlast north, whose loss then stopped south's gateway.

**Cause.** It read only the operator's lists of servers.

**Fix.** A node that has a `site` shows its own lists in `tribunal_node_info`. A site fails if a node elsewhere lists only its servers, of the ledger or of the store. They must be spelled as in `[sites]`.

**Test.** `sites::tests::a_layout_fails_exactly_if_it_has_sites_and_the_loss_of_one_would_stop_it`.

**Cost.** Two more labels.
