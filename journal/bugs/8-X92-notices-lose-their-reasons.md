# X92. Four versions later, a day's notices lost their reasons

**Found by.** A tester, a model, in 7.0.0.

**How it showed.** Complete notices became "The record at payroll, or the lack of one", and the member was no longer asked.

**Cause.** A version's lookalikes were in its run's sealed folder, which went with the version.

**Fix.** They are one of the archived kinds. So the bank's trainer deletes them with its own table of that version, after `explain_days`, and they need no timer of their own.

An entry is eight bytes of an ID's hash, and says only that a member held a record. That member keeps the row itself for just as long. We did not rewrite the lists for each erasure, since an erased customer is still owed a notice.

**Cost.** The bank's store keeps 90 days of lists, at 8 bytes for each record that looks blank, and at most 128 MB for a member and a night. Lists that 7.0.0 has deleted do not come back.

**Tests.** `notices::a_days_notices_keep_their_reasons_once_its_version_is_retired`, and `the_lists_of_who_held_a_record_go_with_the_tables`.
