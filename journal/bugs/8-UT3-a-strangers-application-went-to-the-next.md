# UT3. The console logged the next customer under a stranger's application

**Found** by a tester, a model, in the fix for C2, which caused it.

**Cause.** The boxes stayed after an ID that named nobody. But that may be a real stranger, and no typing error.

**Fix.** They stay, and the console asks before it logs them for another ID.

**Cost.** One more key press.

**Test.** `console::look_up::a_corrected_id_keeps_its_application_and_a_double_click_is_one_decision`.
