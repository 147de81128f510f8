# Members heard of declines whose notices did not name them (F10)

**Found by** a tester (a model) of a lender's work.

**How it showed.** About a fifth of the declined applicants whom a member was asked about got a notice that never mentioned it.

**Cause.** All members were asked at once, by a draft with no codes. Stronger members' second and third codes then displaced the weaker members.

**Fix.** The command asks in rounds. In each, it asks only the first member whose codes a notice lacks, which no later answer can displace, and drafts again.

**Test.** `a_member_hears_of_exactly_the_declines_whose_notices_name_it`.

**Cost.** Up to one round for each member, in each of which a member that is asked reads its table.
