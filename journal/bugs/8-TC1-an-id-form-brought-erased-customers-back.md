# TC1. A new `id_form` at the bank brought erased customers back

**Found** by a tester (a model) in 7.0.0. The bank added `id_form = { integers = true }`, as a warning had advised. After the refresh, 50 of 50 erased customers were scored again under their new IDs, 14 of them certified. Fifty who were erased after the change were scored after a rollback.

**Cause.** An erasure keeps hashes of the ID as it was written and as that day's form rewrote it. Nothing connected those with the ID under another form.

**Fix.** Each run notes its form. Only if the forms differ, a run reads the table's IDs as they are written, and a rollback reads its version's list. Either halts if it has a customer who is erased under one form and not under its own, until the bank erases that ID too.

| option | why not |
|---|---|
| Leave such rows out of the new version | The erasure would still be unknown under the new ID, to an update and to the members. |
| Have the coordinator erase the new IDs | Only the bank's intake signs erasures, and two spellings may be two people. |

**What it does not cover.** An export whose own spelling of IDs changes, since nothing then connects the two. Outstanding updates stay under the old IDs too, which the tester saw once.

**Cost.** One small put in each run, and a few small reads in a run and a rollback. For `keep_versions` nights after a change of form, or after the upgrade if the bank has a form, a run reads the column of IDs twice.

**Test.** `no_change_of_the_banks_id_form_brings_an_erased_customer_back_under_another_id`.
