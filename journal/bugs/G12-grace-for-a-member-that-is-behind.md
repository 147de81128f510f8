# G12. `review verify` accepted a grace that no gateway grants

Found by the review of 1.0.0.

**How it showed.** It was read from the code. A degraded answer could be given `within_grace`, and with it an action other than `refer`, although its receipt proved that the missing member was behind or had yet to answer for the customer.

**Cause.** The auditor took `within_grace` as stated, since presence cannot be proved. But a gateway never grants the grace in these two cases, and a receipt does prove them.

**Fix.** The auditor rejects `within_grace` if the receipt shows any member to be behind or awaited.

**Test.** `spliced_receipts::a_member_that_has_yet_to_answer_for_a_customer_has_no_grace`.

**What failed.** Nothing else was tried.

**Attacked.** An independent review read the auditor beside the scorer, and found that no gateway grants the grace which the auditor now rejects. It ran nothing new.

**Cost.** None.
