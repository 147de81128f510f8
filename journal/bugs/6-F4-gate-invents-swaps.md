# F4. `max_changed_actions` rejected a refresh that changed nothing

**Found by.** A tester (a model) of a lender's work.

**How it showed.** The telecom sent one row that its table did not contain. The bank then added 600 customers and exported them. The report had 342 swaps among 1,000, none of them real.

**Cause.** The served side stopped at the first entry beyond any one member's table, and so lacked the other members' later updates, which the candidate's tables had.

**Fix.** For each applicant and member, the served side takes the latest row if the member's table contains it, and otherwise the row at that earlier entry. Applying each member's changes up to its own position would not do, since a member answers for the bank's additions in entries beyond it.

**Test.** `intake::candidates::a_table_that_lacks_one_members_update_makes_no_swap_of_anothers`, seen to fail without the fix.

**Cost.** The run reads the served version's entries twice, and holds both results. It is not exact where one member has updated an applicant on both sides of its table's position, or has withdrawn a record, after another member passed its own table. That applicant is compared on the earlier row.
