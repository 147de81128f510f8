# U30. An embedder that had been cut off from its store gave an update a second minute to wait

**How it showed.** Found by a developer, who read it from the code while [U15](U15-two-rows-stopped-all-scoring.md) was fixed, and the simulator shows it with the flaw `wait-from-sighting`. One embedder accepts an update that no coordinator collects.
The other cannot read the store for a while. When it can again, it stands by the replaced row for a further 60 s, and one embedder's word makes the member present.

**The cause.** An embedder counted an entry's wait from when it first saw it.

**The fix.** It counts from when it last read the store before that, which is the earliest that the entry can have been acknowledged.

**The test** is `an_entry_has_waited_for_as_long_as_it_may_have_gone_unseen`, in `updates`.

**Attacked.** An independent tester found the same after a restore, which is [U33](U33-an-update-that-was-put-back-waited-again.md).

**Cost.** After a long outage of its store, an embedder takes an update that another has just accepted for overdue. That matters only if the other stops before the update is served.

**Heirs.** `a_change_has_waited_for_as_long_as_it_may_have_gone_unseen` has a peer that does not read the store for two days.
