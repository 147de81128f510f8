# X85. An embedder's restart in an outage of the ledger stops anchored answers

**Found** by a tester, a model, in 7.0.0. Two of five members were away, and one of the bank's embedders restarted while the ledger was frozen. Both gateways then refused everybody until a member returned.

**Cause.** `Suspicion::on_other_mirrors` raises a doubt that only all members but one can clear. Neither the old mirror's word nor the ledger's does.

**Open.** No fix has been tried.

**Test**, which is expected to fail: `serving::open_bugs::anchored_answers_outlast_an_embedders_restart_in_an_outage_of_the_ledger`.
