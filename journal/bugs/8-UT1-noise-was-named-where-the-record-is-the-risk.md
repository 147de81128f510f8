# UT1. Where having a record is the risk, noise columns were given as reasons

**Found** by a tester, a model, in the fix for X94. Having a record at the insurer added 1.2 log-odds, and its two columns were noise. 367 of 625 notices gave a noise column's code. 7.0.0 stayed vague at 15,000 customers, and did the same at 40,000.

**Cause.** A column's effect is measured against peers, of whom most have no record. So any column takes the credit for the record, and the likeliest was named.

**Fix.** A member guesses a column only if the row pushes over twice as far as its holders' rows do on average. The tester's world then has no false code among 988, and the tutorial's book still has no vague notice.

**What failed.** The mean of all peers changed nothing, since those with no record bring it to 0.

**What was left.** False codes remained with label privacy off, and the rule raised vague notices from 6% to 42% where the member also had a real cause. [UZ3](8-UZ3-noise-is-named-without-label-privacy.md) has changed it.

**Test.** `reasons::tests::no_faint_column_is_guessed_for_a_push_that_any_record_would_give`.
