# TR7. After an accepted withdrawal, the same record was a replay

A tester, a model, found it before 8.0.0 was released. 7.0.0 has it too.

**Trigger.** Three members withdraw ten records. The bank runs `clear-alerts --withdrawals` for payroll, and the same rows come back. All ten got a `replay`.

**Cause.** Accepting a withdrawal erased the only memory that the member had held the record. Its empty row then passed for a stranger's, which sets a peak.

**Fix.** A checkpoint has a bitmap of accepted withdrawals, for tables and updates alike. It changes only who is named and warned of.

**Cost.** One bit for each member and customer. Withdrawals that an earlier release accepted stay forgotten.

**Test.** `alerts::old_rows::a_record_that_comes_back_unchanged_after_an_accepted_withdrawal_is_no_replay`.
