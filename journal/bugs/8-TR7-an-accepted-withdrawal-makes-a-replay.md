# TR7. After an accepted withdrawal, the same record is a replay (open)

A tester, a model, found it before 8.0.0 was released. 7.0.0 has it too.

**Trigger.** Three members withdraw ten records. The bank runs `clear-alerts --withdrawals` for payroll, and the same rows come back. All ten get a `replay`. Without the clearing none does.

**Cause, from reading.** `History::clear_withdrawals` unsets `withdrawn`, which is also the only memory that the member ever held the record. `Limits::remember` then takes the empty row for a stranger's, which sets a peak.

**What to do.** Give the checkpoint a third bitmap, of accepted withdrawals, which is empty in older ones. Keep `withdrawn` for the peaks, and take the accepted ones out only where a member is named or warned of. `Watch::checkpointed` reads a forgotten record as an accepted withdrawal, and must change with it. Until then, `clear-alerts` ends these alerts.

**Test.** `alerts::open_bugs::a_record_that_comes_back_unchanged_after_an_accepted_withdrawal_is_no_replay` is expected to panic.
