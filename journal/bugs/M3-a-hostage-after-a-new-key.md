# M3. After an honest change of keys, one member could block training for good

**How it showed.** Found by the review of 1.0.0. The insurer replaced its secret, and the telecom stopped its trainer. The four others signed the telecom's expulsion, but `train` said that this would unseat two
members, and every application was refused (`a_new_key_lets_one_member_hold_every_answer_hostage.py`).

**Cause.** A charter was judged against the served version alone, which cannot tell two lawful steps from one unlawful one.

**Fix.** Each coordinator files its charter and the signatures under `charters/` in the bank's store, as it starts and every minute after. It keeps them on its own disk too, and files again any earlier one that the store has lost. `Charter::may_follow` also accepts a charter that is one
amendment away from a filed ancestor, if all of that ancestor's members have signed it and it may itself follow. So whoever goes second has signed the first step, and no quorum is lower.
The coordinator, the operator's commands and `doctor` read the filed charters only when the direct rule fails, and verify each.

**Test.** `amendment::tests::a_second_member_may_go_before_the_next_version_only_if_it_signed_the_first_step` in `charter`. The filing and the reading are shown only by the case.

**Attacked.** An independent review read the rule for forks, abandoned steps, unsigned steps and damaged files, and found no way for one member to unseat another or to block the second step.
It added `onboarding::membership::a_member_that_signed_anothers_new_key_can_be_expelled_before_the_next_version`, which covers the filing and the reading on real processes. If the bank's store lost the first
step after the second was installed, `train` was refused until a coordinator had run under the first again. That now takes the loss of every coordinator's disk too, and the test has the coordinator put the step back.
With every copy at the bank gone, the refusal must stand: without the signed step, the second charter is the very one by which three members would unseat two at once. The test then files the step by that remedy, and trains.

**Cost.** The bank's store has one more small object for each charter. From the second step until the training ends, two members are missing from the served version, so applications are refused.
