# X18. A gateway from an old image certified with an expelled member

**Found** by a tester, a model, in 7.0.0. It had the former charter and an empty disk.

**Cause.** Only a node's own disk remembered its charter.

**Fix.** A node that starts looks for an amendment in its store, where the bank's coordinators and every other member's nodes file theirs. A gateway also shows its charter in its first pings, and an embedder answers with any amendment. Either stops the node. An amendment counts only if all its members have signed it, and two of them have the same keys in the node's own charter, so no one member can make one up.

A coordinator files its own charter first, since that is how an operator supplies a skipped amendment. A running node is left alone, since amendments are installed one node at a time. No node adopts a charter by itself: its keys and settings may have to change with it.

**What still passes.** A node whose disk, store and peers are all from before the amendment.

**Cost.** A start waits up to 1 s for the store. During an amendment, a node that restarts by accident may stay down until it is given the new charter.

**Tests.** `onboarding::old_charters::a_node_with_an_empty_disk_does_not_serve_if_its_store_or_its_peers_have_an_amendment`, and `no_one_member_can_make_up_an_amendment` in `charter`.
