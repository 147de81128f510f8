# K48. Three fixes without a proven cause

**Found by** a review (by a model) of [the last check](../the-last-check.md).

**How it showed.** A stopping gateway left early, a backup's lock outlived it, and a list of new customers came from the version before a switch.

**Cause.** The gateway's two possible causes each have a test in `view/drain.rs`. A lock does outlive its file while another descriptor shares it, as a starting child's does. The list waited 2 s for the coordinator's next question, and then went on regardless.

**Fix.** While a switch is under way, the list waits for a question that was written after the call began. If the coordinator stops asking, it gets 503.

**Test.** `a_version_that_a_switch_may_have_replaced_is_not_called_active`, and `a_lock_ends_with_its_backup_although_a_child_process_shares_the_descriptor`.

**Cost.** The list takes up to about 2 s during a switch, as before.
