# Train on the past, score the present

## Problem

One row used to serve for both training and scoring. But a defaulter's row today shows the default. An outside trial found a report that promised an AUC of .916, where new applicants gave .838, and nothing warned.

## Choices

| question | chosen | not built, and why |
|---|---|---|
| Whose rows are in a history? | It has a roster of its own, from the bank's history. | One roster for both would seal, and score, customers who have left. |
| How does the report get the held-out customers' embeddings? | The bank names the rows, at most 262,144, and pins the reply. | Sealing the whole history would hide who is held out. It would also double the sealing, and show the bank a second view of every customer. |
| Then what watches the rows that are served? | Drift and the fall in certified answers are measured on today's sealed rows, for a sample under another key. | Figures from the history alone would pass any lie or broken export in the current table. |
| What if a member has no history? | The run halts, and says where to put one. | Falling back on its current table would bring the leak back in silence. |

Bins are fitted on the history and applied to both tables. The history's shards go when the run ends.

## Figures

    python bench/history.py target/release/tribunal

That is a million customers and 50 features, with a fifth held out and ε = 1. A default shifts a customer's habits by one standard deviation. About 100,000 new applicants are scored through a gateway.

| seed | with a history: promised | new applicants gave | without: promised | new applicants gave |
|---|---|---|---|---|
| 1 | .783 | .782 | .978 | .765 |
| 2 | .786 | .781 | .976 | .769 |
| 3 | .782 | .779 | .977 | .762 |

The largest gap with a history is .004. The model is also better for new applicants, by .012 to .017.

## Wrong guesses

We expected that only the gate on AUC had to be waived for the first candidate with a history. In the process test, that candidate was rejected for a drift of 5.7, since the model before it had put nearly every risk near 0 or 1.
For a time no comparison was made on that night, which [let a broken history through](gates-that-cannot-be-measured.md).

## What is left

Every run reads both tables, also a `refresh` whose history has not changed. The report has no alerts for a history's rows, so its figures count no referrals for them. Nothing can check that a history is as old as its owner says.

`bench/history.py` has since been deleted. Commit `4dc70e5` has it.
