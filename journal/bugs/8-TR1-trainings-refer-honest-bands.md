# TR1. Trainings refer whole bands of honest customers (open)

A tester, a model, found it before 8.0.0 was released. The fixes of X50 and X51 made it 2 to 8 times worse than in 7.0.0.

**Trigger.** Take `synth` with 20,000 customers, and cut the telecom and the insurer down to two columns of three bands each. Train five times, each time on another 70% of the labels, and change no row. Over seven settings, the worst training gave an alert to 2.4% to 12.8% of customers (7.0.0: 0.8% to 4.7%). With the numeric tables it was 0.43%.

**Cause.** New weights move a whole band at once. Since X50, `Crowds::excuse` excuses identical records only if their customers would be approved anyway.

**Why it is open.** Two rules conflict: a crowd must excuse no declined customer, and under 1% of honest customers may have an alert. The tester suggested excusing a band that moves as one under new towers, with nobody left behind. But that is just what the liar does in `a_crowd_of_identical_rows_excuses_no_declined_customer`, and the member's views alone cannot tell the two apart. So the referral stays, since it grants no loan.

**What to try.** Use evidence that the member does not control: excuse a band's fall as far as the bank's labels, or the other members' mean view of that band, bear out its new view. Or have a member seal its new table under the old towers too, so that rows and weights are judged apart; a liar could still hide a change in the new towers, so that needs the first check as well. Measure either against `lab::attacks`.

**Test.** `alerts::open_bugs::new_weights_that_bring_a_band_to_where_the_others_see_it_raise_few_alerts` is expected to panic.
