# R35. A member's later answer, or the lack of one, passed for "no record"

An independent tester found the first half on real processes, and two read the second from the code.

**How it showed.** The bank added a customer, who was scored on a member's row. The bank's store then lost its entries. If the member was down or had been expelled, `reasons` said that it had no record of the customer, and the notice had none of its codes.
The same came of a row of nulls that the member had sent after the decision.

**Cause.** The slopes said "no record" for a member that had not answered. And they gave an answer from after the loss as though it were the one that had been served.

**Fix.** The slopes now say that the member has not answered, or that its answer is a later one, and the member looks in its own log. If it had no row at the decision's position, or one of nulls, it had no record.
It explains a row that still stood at its later answer, or that came after that answer. For any other row it refuses, since that may have been dropped while it waited for its customer.

**Tests.** `a_members_later_answer_for_an_added_customer_does_not_pass_for_the_one_that_was_served` and `a_member_that_has_not_answered_for_an_added_customer_is_not_said_to_have_no_record`, in `intake/memory.rs`. Both were seen to fail before.

**Cost.** An added customer's decision from before a loss cannot be explained by a member that replaced the row before it was asked again, or that never answers again. Slopes have a new optional field.

**What the rule leaves.** A row that came after the member's later answer is taken to have been served. That would be wrong only if the member had answered while far behind in its log, and the row had waited 30 days and been dropped before the customer was added. That was later shown and fixed, as [R63](R63-a-row-that-waited-in-vain-was-cited.md).
