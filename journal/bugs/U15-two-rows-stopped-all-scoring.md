# U15. With no coordinator, two rows stopped the scoring of everyone

**How it showed.** Found by the review of 1.0.0. Both coordinators died, and two members each handed in one row for one customer. A lease later none of 500 other customers was scored.
The case is `two_updates_stop_all_scoring_without_a_coordinator.py`.

**The cause.** A member could say only that it stood by a whole version, or that it did not. One overdue update made it disown every row.

**The fix.** Once a ping shows that an update has waited for half the limit, the gateway asks that embedder for its *backlog*: the rows that the waiting updates are for. Later pings say how far that list reaches,
and the embedder stands by the version if nothing beyond it is overdue. When an update does become overdue, its member is missing for the listed customers, with no grace, and present for all the others.
The rule is in `commit::presence`. Each presence remembers how far the list must reach, and a request whose list falls short of that counts the member as missing for everyone, as before.

- A customer whose erasure the bank has listed is refused. If the bank has an overdue update that is not listed, everyone is refused, since it may be an erasure. Before, an erased customer was `degraded` then.
- The reply holds row numbers and no keys, so the bank hears of nobody whom it does not have. If some rows are for customers off the sealed roster, the gateway asks about those whom the bank has added, 4,096 at a time.
- The list is one bit for each row of the version, so a steady feed cannot outgrow it, and the intake need refuse nothing. A gateway asks each member four times a second at most, for 8,192 rows each time.
- No list passes a loss in the member's log, or the head that the member has stated in its pings. So a thief's claim to have listed everything does not outlast the thief.
- The calls follow from the pings alone, and say nothing of who applies. A liar can make itself missing for customers of its choice, which refers them, as an update that raises an alert already could.
  Only the bank's list can have a customer refused.

**The tests** are the two in `intake/backlogs.rs`, the story `a_backlog_begins_afresh_when_it_no_longer_follows_on_from_what_is_applied`, and the simulator's protocol `backlogs`, which catches four planted flaws.

**What was not done.** A list of keys with a fixed bound, and an intake that refuses once it is near, would have cost members their durable acknowledgements in every outage.

**Attacked.** An independent tester found [U32](U32-added-customers-stopped-the-backlog.md) and [U34](U34-a-listed-erasure-was-scored-again.md).

**What still stops scoring.** Two members whose feeds both outrun the list, at about 32,000 rows a second. Added customers once slowed it far more ([U96](U96-a-large-backlog-was-listed-too-slowly.md)).
So do two whose embedders have not loaded the roster, or no longer hold the entries, while their stores are down.

**Cost.** The protocol has one more call, and pings have three more fields. A gateway holds up to two bits for each row and member, which is 10 MB for 40 million customers, and twice that while it extends a list.
While the bank has an overdue update, an unknown customer gets 503, as before. An inference call that names one, or a customer whose erasure is overdue, is refused whole.

**A test that changed.** `serving::overlay` took a refusal of one customer, beside an answer for another, for a wrong answer. The bank can now be missing for some customers only, and on a busy machine the test met that once.
It now waits through a refusal for too few members that names the bank, as it did when that covered everyone. Any other refusal still fails it.
