# X97. `monitor --token` counted every token's loans

**Found by.** A tester, a model, in 7.0.0.

**How it showed.** A broker's vintage had the branches' loans, if the file had `applied_on`.

**Cause.** The log was filtered by token, but a loan with a date of its own needed no answer to count.

**Fix.** Under `--token`, a loan counts only if the log has that token's answer to it.

**Test.** `monitor::tests::one_tokens_vintages_have_only_the_loans_that_it_asked_about`.

**Cost.** Loans from before the log are in no token's vintages.
