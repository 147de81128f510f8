# X85. An embedder's restart in an outage of the ledger stopped anchored answers

**Found** by a tester, a model, in 7.0.0. Two of five members were away, and one of the bank's embedders restarted while the ledger was frozen. Both gateways then refused everybody until a member returned.

**Cause.** Any change of the bank's embedders in such a silence raised the doubt that they had forgotten a dismissal. Only all members but one could end it.

**Fix.** A mirror's replies name its process, and only a new process raises the doubt. It also ends on the word of a process that the gateway already trusted, or of a ledger whose connection has not broken. Requests wait for up to one presence limit for that. The rule is in `commit/src/rollout/suspicion.rs`.

**What still passes.** If every mirror and the ledger restart together while two members are away, gateways refuse until a member returns. They cannot tell that from a restore of all three.

**Tests.** `serving::stalls::anchored_answers_outlast_an_embedders_restart_in_an_outage_of_the_ledger`. `exhaustive::suspicion` searches the real rule in 2,242,840 states, and finds five planted flaws.
