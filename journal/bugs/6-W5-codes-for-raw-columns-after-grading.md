# A member that graded still released codes for raw columns (W5)

**Found by** a tester (a model) of training.

**How it showed.** The telecom began to grade and withdrew its consent. `notice write --day` still got over 150 codes for its raw columns, for the older version's decisions.

**Cause.** Only a run asked whether a stored raw table might be used.

**Fix.** `RawColumns::allow` is that rule, and the trainer asks it before it works out any code. An answer that the bank has already had is still repeated.

**Test.** `no_code_is_released_for_raw_columns_once_their_member_grades_or_withdraws_its_consent`.

**Cost.** Codes for decisions from before a member graded must be released by hand.
