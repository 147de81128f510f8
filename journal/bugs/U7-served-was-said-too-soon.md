# U7. "Served" was said too soon

**How it showed.** Found by the review of 1.0.0. After `erase` had returned, a gateway that had been paused, cut off or refusing scored the customer, often as certified. The cases are
`gateway_cut_from_one_embedder_certifies_an_erased_customer.py`, `cut_off_gateway_scores_an_erased_customer.py`, `waking_gateway_believes_a_restored_ledger.py`,
`restarted_embedder_forgets_a_paused_gateway.py`, `waking_gateway_believes_an_embedder_that_lags.py` and `gateway_that_stops_refusing_misses_an_erasure.py`.

**The cause.** An embedder waited only for the gateways that it had heard in the last 3 s. The others had to guess from silences that they had been skipped.
With two embedders a gateway could be skipped by one and hear the other all the while. The simulator had only one embedder, so it never saw that.

**The fix** is one rule: a change is served once every gateway with a lease has recorded that it will not answer without it.

- Each gateway registers its floor. It raises that to what it has applied, and to whatever is announced while it is refusing anyway, so a gateway that is loading or has no store holds nobody up for longer than the staleness limit.
- The leader reads a head, then lists the registrations. If all have reached the head, and its connection to the ledger has outlasted a lease, it writes the head to the key `served`.
  It keeps to one head until that is reached, since gateways might never reach the very newest of a steady stream.
- Pings relay that head, and `/v1/served` answers from it.
- A gateway whose registration may have run out reads the head before it answers again, and the store's newest entry too if its connection is new (`commit::rollout::Attendance`).

`Reunion`, `gone_after` and the embedder's table of gateways are gone.

**The tests.** The simulator's protocol `served` replaces `reunions`. It has two embedders, pauses, cuts, failing writes and restores of the ledger, and it drives the real
`Lease`, `Attendance`, `Floors` and `Rollout`. Six planted flaws are each caught, and the first of them is the old rule. On real processes there is
`an_erasure_is_served_only_once_a_paused_gateway_has_no_lease_and_a_restored_ledger_cannot_hide_it`, in `serving/floors.rs`.

**Attacked.** An independent review ran 95 erasures across 40 versions, while gateways were paused for about a lease or killed and wiped, the ledger restarted, coordinators froze and embedders died.
None of 30,805 answers scored an erased customer or took a version back. `erase` also returned after a clean stop, a rollback, a second `up`, an expulsion and an admission, and beside a gateway with an empty store
or one that could not write its floor. The witness was clean with gateways cut off and the ledger restored. The review found that `tribunal check` had come to accept a refusal for want of any one member, and it now insists on the bank.

**Cost.** `update`, `erase` and `/v1/served` wait up to a lease and a fifteenth, 64 s by default, after a gateway dies or the leader connects to the ledger anew. They also need a leader to report.
The durable acknowledgement does not wait. Each entry adds a write to the ledger, and a gateway reads one more key while a head is pending. Pings and registrations have a new field.
Until every gateway and the leader run this release, an embedder of this release reports nothing as served.
