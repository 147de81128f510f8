# VL3. Withdrawn records ended another member's `replay`

A tester, a model, found it. By table it came with the fix for UL4, and was in no release. By update it was in 7.0.0 too.

**Trigger.** Three members find ten customers risky. Payroll makes them safe by update, and gets ten replays. The other two then leave those customers out of their tables, or withdraw them by update. The replays ended, and the ten were certified as approved.

**Cause.** An empty row has a view too, and neither the watch nor a run asked whether the view that had fallen was a record's.

**Fix.** A withdrawn record has not fallen, in `Watch::fall` and in `leaps::borne_out`. An empty row is no news for another member's alert either. The empty row of a customer whom a member has never held still counts, since only new towers move it.

**Cost.** Members who withdraw a risky customer's record together no longer excuse each other, so each gets the `replay` that it would get alone. An improvement that others had borne out gets one if they withdraw their records.

**Test.** `alerts::lagging_tables::withdrawn_records_end_no_replay`.

**A fault that this fix showed.** Alerts that were converted from releases before 7.0.0 said that their member held no record, so they now passed for withdrawals, and a rollback raised a false `replay`. The conversion now notes the record. `what_release_6_stored_gives_the_same_answers` failed without that. Stores that 7.0.0 has converted keep the old mark until a run judges that row.
