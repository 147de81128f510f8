# G30. A node whose date was wrong hid its breaches from `status`

Found by an independent tester who ran the audit, once that moved the nodes' dates.

**How it showed.** With seeds 2029 and 370014, `FloodsAreNamed` failed: a token flooded the gateways for ten seconds, and `status` never named it.

**Cause.** A node that dies leaves its last heartbeat behind, so `status` aged each breach by the heartbeat's date. A living node whose date was a quarter of an hour from the operator's thus reported none.

**Fix.** Before `status` drops a breach for its heartbeat's age, it watches whether that heartbeat is written again. If so, the node's own count of the seconds stands.

**Test.** `edge::floods::a_node_whose_date_is_wrong_reports_its_breaches_while_it_lives`.

**Cost.** `status` takes 2 s longer while the ledger has the old heartbeat of a node that died with breaches to report. That ends when the node is back, or when a node starts a day later.
