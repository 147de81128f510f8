# `reasons` overstated how far a risk would fall, and a decline's notice could have no reason (F15)

**Found by** a tester (a model) of a lender's work.

**How it showed.** Anchored, 246 of 6,997 figures exceeded the 0.7 that the caps allow. Declines at a low cut-off had notices with no reason.

**Cause.** The slopes know neither the anchor's weight nor its caps. A notice listed only drivers above zero, and a customer who is better than typical may have none.

**Fix.** `slopes::passed_on` gives each figure the weight and the caps. Columns are still chosen and ranked before that, so no code changes. A notice with no adverse driver gives the lender's rule.
A figure cannot be made exact, and under the panels it is unchanged: one was 2.61 for a real 0.62. The real fall rests on the refitted heads, which disclose true labels, and on the other members' values for that customer. So `explanations.md` now says what the figure goes by.

**Test.** `no_reason_is_said_to_move_the_risk_further_than_its_member_can`, and `a_customer_who_is_declined_with_nothing_against_them_is_told_of_the_cutoff`.

**Cost.** Several columns of one member may show the same, capped figure.

**Why no fix is possible under the panels.** `reasons` runs at the member, on its own row and the slopes. Two customers with the same row there get the same figure, though their real falls differ with the other members' rows: those decide how much each panel counts in the served risk. So no useful figure is sure not to overstate, unless the member is told what the others hold.
