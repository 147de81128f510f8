# TM1. A rollback to a dropped `id_form` scored erased customers

A tester, a model, found it while checking the fix for TC1. 7.0.0 has it too.

**Trigger.** Version 1 was made with `id_form = { integers = true }`. The bank dropped the line, refreshed, erased 50 customers such as `0100000`, and rolled back. All 50 were scored as `100000`.

**Cause.** The rollback applied the later forms to the old version's IDs, which had already lost their zeros.

**Fix.** A form cannot be undone. So a version that was made under a former one is refused once anybody is erased, and the error names `refresh --weights-of`, which serves the same weights on today's IDs.

**Cost.** That refuses some rollbacks that would have brought nobody back.

**Test.** `intake::id_forms::no_rollback_to_an_id_form_that_the_bank_has_dropped_brings_an_erased_customer_back`.
