# TM6. An approval undid an erasure that was made while another `id_form` waited

A tester, a model, found it while checking the fix for TC1.

**Trigger.** The bank dropped its `id_form` and trained. While the candidate waited, it erased 50 customers by their served IDs, and then approved. All 50 were scored under their new IDs.

**Cause.** Erasures were compared across forms only when the table was read.

**Fix.** The candidate's own list of customers is compared again just before it is signed.

**What stays open.** An erasure by the former ID is still missed if it comes between the signing and the switch. It is also missed if the new form removes something that the former one kept, and the erasure did not go through the new form, since the candidate's IDs have then lost what connects them. One that gives the ID as the table writes it, through the new TOML file, always holds. To close both, a run would keep the pairs of IDs that differ, and the intake would erase both of a pair.

**Cost.** A few small reads in each run. While the kept versions' forms differ, a run also reads the bank's log and the candidate's list once more. A candidate that halts here is lost.

**Test.** `no_approval_brings_back_a_customer_who_was_erased_while_another_id_form_waited`.
