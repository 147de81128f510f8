# X94. Under the default label privacy, most notices are vague

**Found by.** A tester, a model, in 7.0.0.

**How it showed.** Nearly all of the tutorial's read "Information from telecom", and counted as complete.

**Cause.** A member releases no code while all that its towers learned may be noise.

**Fix.** **Still open.** A vague notice no longer counts as complete. No rule that gives more true codes has been looked for, for lack of time.

**Test.** `open_bugs_in_notices::few_notices_are_vague_if_every_member_has_a_code_for_each_column` is expected to fail.
