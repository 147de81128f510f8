# TM6. An approval undid an erasure that was made while another `id_form` waited

A tester, a model, found it while checking the fix for TC1.

**Trigger.** The bank dropped its `id_form` and trained. While the candidate waited, it erased 50 customers by their served IDs, and then approved. All 50 were scored under their new IDs.

**Cause.** Erasures were compared across forms only when the table was read.

**A first fix** compared the candidate's IDs again before the signing. That missed an erasure between the signing and the switch, and any ID from which the new form had removed something. It also threw the candidate away.

**Fix.** A run whose form is not the served one stores the pairs of keys that differ (`cluster/tables/new_keys.rs`). Until its version is served, the intake erases both keys of a pair. An erasure that comes just while the pairs are being stored can miss them, so the run still checks before the signing, now by the pairs, and halts if one has.

**Cost.** Each erasure lists one folder, while it waits for a ping anyway. In a run that changes the form, the coordinator holds 16 bytes for each changed ID, the store holds 64 until the run ends, and an erasure reads up to 4 MB for each customer. We did not measure that at scale.

**Tests.** `no_approval_brings_back_a_customer_who_was_erased_while_another_id_form_waited`, which asked for the halt and now asks for the erasure, and `an_erasure_by_the_served_id_holds_in_a_candidate_whose_ids_no_longer_show_it`. None erases between the signing and the switch, which takes the same path.
