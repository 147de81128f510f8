# M8. A missed deadline was laid on an honest member

**How it showed.** Found by the review of 1.0.0. The telecom deleted its checkpoints near the end of training, so everyone began again, and the run missed its deadline. The halt and the veto named the insurer, which was
on a long line (`a_missed_deadline_is_laid_on_an_honest_member.py`).

**Cause.** Time was charged to whoever was working, also for work that another member had thrown away.

**Fix.** When a term resumes below the committed step, that share of the stage's time moves to the members whose checkpoints reach least far. Each loss counts once, however many terms
begin with it, so a member cannot stall under the name of an honest one that crashed.

The later stages have no checkpoints, so each term does their work again. From the second term that a member ends in one of them, that term's whole time is the member's.
The first stays with those that were waited for, since it cannot be told from an honest crash while another member stalled: in both, the bank waits for one member, and then loses another's trainer.
So if charging that term would change who is named, the halt says that the bank cannot tell, gives both names, and notes no veto.

**Test.** `record::stage_clock::tests::the_time_of_lost_steps_goes_to_whoever_lost_them_and_only_once` and `a_member_that_keeps_ending_terms_after_training_is_charged_for_the_work_that_is_done_again` in `commit`, with `nobody_is_accused_if_it_matters_whose_fault_one_lost_term_was`. The coordinator's part is shown only by the case.

**Attacked.** An independent review had the telecom lose its checkpoints once, and then restart its trainer whenever the others had nearly caught up. Each restart went back to step 0, but the loss
counted only once, and the halt named the insurer again. Now a term that ends while training catches up counts against the member that ended it, as well as against those that it waited for.
`a_member_that_keeps_the_others_from_catching_up_is_charged_for_each_term_that_it_ends` in `commit` shows the rule. By reading, one more case is open: an honest member that loses its checkpoints after another has stalled takes over
that share of the staller's time, since the clock cannot tell a stall from a long line.

**Cost.** The record's stage clock has two more fields, with defaults. A term that resumes below the committed step writes the record once more.
