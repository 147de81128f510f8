# Vintages

## Problem

`monitor` knew only whether a loan had defaulted. A lender could list its running loans as repaid, or leave them out. On a generated book whose true rate was 5.2%, the first showed 1.9% and the second 100%.

## Choices

These are reasons, not measurements.

| question | chosen | and not |
|---|---|---|
| Which loans meet their prediction? | Those that are as old as the horizon, whether they have defaulted or not. | Young defaults too. They are certain, but counting them without their young neighbours raises the rate. |
| How old is a loan? | By the file's latest `default_date`, or `--as-of`. | By the clock. A file from last quarter would count three months of defaults as repayments. The latest default errs the safe way: it only leaves loans out. |
| What if that date is mistyped? | One that is over a year after every other and after today is refused. | Taking it, which would make every loan mature. |
| When did it begin? | On its `applied_on`, or else at its last answer. | Only by the log, which leaves out the book from before Tribunal. |
| How far does a month's curve go? | As far as its youngest loan. | Further for its older loans, which changes the population along the curve. |

A null `default` first counted as a running loan, always. But the table of loans, which the tutorial hands to `monitor`, has a null for a declined application, and those then diluted every vintage.

| a null could always be | but |
|---|---|
| left out, as it is without dates | A list with 1 for written off, 0 for paid off and null for running would again show nearly 100%. |
| left out if the log declined it | A lender that overrides declines would keep only those of them that default. |
| refused wherever the file can mean either | It refused that same list, if it had `applied_on`, though the log showed that every null was approved. |
| **decided by the log, and refused only where that is silent and the file can mean either** | It needs a flag, `--nulls`. A declined application that is in no log, and later than every 0, still counts as running. |

A loan that defaulted before its application's last answer is never compared with that answer, which may have been scored on rows that show the default.
