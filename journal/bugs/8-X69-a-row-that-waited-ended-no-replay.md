# X69. A true row that waited for its customer ended no replay

A tester, a model, found it in 7.0.0.

**Trigger.** Payroll took back ten rows while the bank lacked their customers. The replays stood when they returned.

**Cause.** A row counted as new only if it lay beyond what had been served of its log.

**Fix.** The watch also takes a logged row for new if the facts do not have it. Under other towers it must be riskier by a threshold, since they see the same row differently.

**Cost.** Under a rollback such a row still ends nothing, since it cannot be told from an old one.

**Test.** `alerts::edges::a_row_that_waited_for_its_customer_ends_a_replay_and_one_that_was_served_does_not`.
