# TN4. `/v1/served` called a submission lost once its ID had expired

**Found** by a tester (a model) in 7.0.0. Three days after an acknowledgement, `/v1/served` gave 410 and told the feed to send the submission again. That put its rows over newer ones, for 34 of 50 customers.

**Cause.** Every unknown ID was taken for a lost one.

**Fix.** An unknown ID at a position whose IDs have expired is answered by its position, unless a gap or a write-off spans that.

**What is left.** A feed that sends a submission again unasked, after its ID has expired, still has it applied again.

**Cost.** None.

**Test.** `a_submission_whose_id_has_expired_is_told_from_one_that_is_lost` covers the rule. Only the tester's script, which moves every node's clock, covers the reply.
