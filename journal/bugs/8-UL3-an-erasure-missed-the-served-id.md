# UL3. An erasure by the table's ID missed the served one

A tester, a model, found it while checking the fix for TM6.

**Trigger.** The bank dropped its `id_form`. While that candidate waited, it erased `#c20`, as its table wrote the customer who was served as `c20`. It then cancelled the candidate and kept its form, and `c20` was still scored.

**Cause.** The intake read an ID by its own TOML file alone.

**Fix.** It reads it by the served version's form too.

**Cost.** One small read for each erasure, while it waits for a ping anyway.

**Test.** `an_erasure_by_the_written_id_holds_in_the_served_version_although_the_form_has_changed`.
