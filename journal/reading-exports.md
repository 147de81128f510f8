# Reading ordinary exports

## The problem

Files that Excel, pandas and warehouses write every day gave wrong answers, and nothing said so.

| file | what happened |
|---|---|
| A flag that is "Y" or empty, beside 40 columns with more nulls | It got no input, and 500 of 500 bankrupts were certified approvals. Now none is. |
| The same table in Windows-1252 | 116 of 200 applicants became certified approvals. |
| IDs that had lost their leading zeros | 13% of a member's customers went unmatched. |
| `42.0` as an ID, or a row marked `__deleted` | The update was reported as served. It reached nobody, or was taken as live. |
| `1.250` between semicolons, `31/01/2026`, amounts as strings | They were read as 1.25, and as useless categories. |

The rule is now: read what has one meaning, refuse a cell that has two, and name a column that the model cannot use.

## Choices

**The decimal mark and the order of dates belong to a column.** Three designs were weighed, and only the last was built.
Guessing from the delimiter is wrong in Switzerland, and for pandas with `sep=";"`. Looking at the file's first rows makes the result depend on their order, and lets a version such as `2.1` decide how a salary is read.
So any unambiguous cell settles its own column. The fit already read every cell of a CSV file, so that costs no pass. The bins keep what was shown, since an update of one row shows nothing, and a logged row keeps how it was read, since a later table may have the other order.
A mark is lent only to a file with the same delimiter.

An undecided number is refused, because it used to be misread. An undecided date stays a category and is named, as a refusal would stop nights that run today. Two-digit years are not read: a pivot that suits dates of hire ruins dates of birth.

**Encodings are never detected.** A byte-order mark or the description decides, and otherwise the file must be UTF-8. The reverse mistake needed a guard too, since any bytes are valid Windows-1252. A table that is described so, but has UTF-8's accents, is refused. An update in UTF-8 is taken, because plain rows always work.

**A category is matched exactly first, and then by its plain spelling.** Folding every name would merge codes such as `b` and `B`, so two spellings that are both frequent stay apart.
Bins from 4.0.0 hold only hashes of exact names. Matching loosely there would change grades that have been sealed, so they give the bytes that they always gave, and report a near miss by trying the likeliest spellings.

Warning of every unknown name would warn on most updates of a column with a long tail. So the bins keep the tail's share, and a file draws a warning only if it exceeds that by four standard deviations. With no tail, one name is enough.

**Marks for nulls stay capped, but not for flags or sparse numbers.** A mark for every column would widen every tower for columns that reach the model anyway. A flag has a trap of its own: the model sees only that it is filled in, so an update's `N` would count as `Y`. It is now a null.

**`42.0` is mended only in updates.** Mending it in tables would give 4.0.0's customers new keys, and bring back those who were erased under the old ones. The bins say whether their table had such IDs.

**Lost zeros are noticed by the bank.** The member cannot say so, since the roster may steer none of its warnings. The bank knows who has a record, and warns if nobody does whose ID is of some kind.

**`doctor` runs the fit and the binning of a run.** It had a tally of its own, which said "ok" where a run dropped the column. It now takes three passes in the same time limit, and says how many rows it checked.

## Cost

Seconds of processor time on one thread, the best of twelve, in the test profile on a busy machine.

| file | fit, before | after | binning and sorting, before | after |
|---|---|---|---|---|
| Parquet, 300,000 × 121 | 0.37 | 0.39 | 0.60 | 0.53 |
| CSV, 150,000 × 121 | 1.90 | 1.78 | 1.65 | 1.33 |
| Parquet, 1,000,000 × 4 columns of 5,000 rare names | 0.23 | 0.22 | 0.36 | 0.40 |

The last figure was 0.58 to 0.71 at first, because every rare name was folded. A pass with no branches for simple names and a small table of recent names, added together, brought it back.
A Parquet column of strings that looks like numbers costs the fit one more pass over that column. Without it, one word outside the sample made the table impossible to train on.
Sorting a graded file keeps every ID and grade in memory.

## Wrong guesses

- Graded files were first sorted by the bytes of their IDs, so CSV and Parquet gave different orders. Shorter IDs now come first, as everywhere else.
- A deleted row was first just a row of nulls. At the bank any row adds a customer, so a feed's deletion would have undone an erasure.

## What is left

A file that swaps day and month cannot be noticed if none of its days is above 12. Nor can a misspelt name in a small update of a column with a long tail. Units such as `12 kg`, months in other languages and two-digit years are named, and not read.

## A second attempt, with fresh files

One table of ten columns was saved in some 140 ways, as pandas, R, Excel, Access, psql, sqlcmd and Spark write it, before the code was read. Each went through `grade fit`, `grade apply` and `update`, and was compared with the clean file's grades and risks.
Outcomes, groups and labels were saved in up to 19 ways each. These were misread with no message:

| file | what happened | now |
|---|---|---|
| An update with -1 for true, `1.250` for 1250 between commas, or a year in a column of dates | 5, 20 and 20 of 40 risks were wrong. | The bins keep the sample's range, and numbers far outside it are named. |
| Excel's accounting style, whose zero is a dash | Zeros were read as missing. | They are zeros. |
| `Totals (3000)` or `3000 rows` as a last ID, and IDs as `="42"` or beside a tab or a no-break space | A graded file got those customers. | They are named. |
| A flag that drove the grade | Its exposure was given as 0, so `--max-exposure` did not bound it. | Whether a cell is null counts. |
| Labels of which a third had other forms of ID | The grader learned from the rest. | It says how many matched nobody. |

One check of the range covers the first three, and cents for euros too. It warns and does not refuse, because an honest outlier has the same bytes. A run's whole table is spared it: that is compared with the last night's, and would otherwise warn of any column that grows.

## A second attempt, after the fixes

A new table of 4,000 rows, with amounts, accented towns, dates, a share, a count, a flag and a boolean, was saved in 139 other ways, and each was given to `grade fit` and `grade apply`, which use the nodes' reader.
They included Swiss and French digit groups, a Unicode minus, ten notations of dates, Excel's `sep=` line and `="42"`, the footers of SQL clients, UTF-16 with and without a mark, text decoded twice, and 18 Parquet layouts.

None was misread in silence. Each gave the same grades, a refusal that named the column or the line, or a warning that did. A fit on `t` and `f`, or on Parquet's strings, gave other grades than on `true` and `false`, since two categories are encoded otherwise than a boolean, but it lost no column.
The worst case was a boolean written as -1 and 0 for a grader that was fitted on `true` and `false`: 1,939 grades changed, with a warning of numbers far outside the training range. A value beyond that range can be honest, so it is not refused.
