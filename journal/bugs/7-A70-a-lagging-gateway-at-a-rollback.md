# A70. A lagging gateway was thought to serve a rollback without its alerts

**Suspected trigger.** A rollback's standing alerts come in an entry. A gateway that cannot read the store at the switch would serve the version without it, and certify a replayed row.

**Why it cannot happen.** The switch waits until that entry is announced. A gateway takes in no record with another active version, nor its first after a start, until it has read the ledger's head after that record. `Viewer::on_record` raises its floor to that head in the same step, and nothing below the floor's revision is served. Only entries announced later may lag, as any update may.

**Fix.** None was needed.

**Cost.** Such a gateway refuses until it has read the entry, as at any switch.

**Test.** `no_version_is_served_without_an_entry_that_was_announced_before_its_switch`, on the viewer alone.
