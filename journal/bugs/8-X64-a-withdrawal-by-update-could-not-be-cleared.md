# X64. A withdrawal by update could not be cleared

A tester, a model, found it in 7.0.0.

**Trigger.** `clear-alerts --withdrawals` succeeded, and `no_record` still named the member.

**Cause.** The clearing forgot that the record was held, and the run learned it again from the table, which still had it.

**Fix.** The memory keeps `is_released` until the member sends a record again, or its table lacks the record too.

**Cost.** One bit that 7.0.0 left at zero.

**Test.** `alerts::edges::a_withdrawal_by_update_can_be_cleared_and_a_second_one_is_named_again`.
