# D26. A file that was partly shuffled, or shifted by a row, was published

Found by the review of 1.0.0, from [the journal of broken data](../broken-data.md).

**How it showed.** A shuffle of 40% of a file's IDs passed, and a sorted file that was shifted by one row only warned. Those customers were then scored on others' rows.

**Cause.** The check asked only how far customers had moved from their former selves, and an honest night that replaces 30% of the rows moves them as far.

**Fix.** Honest change gives a customer a new row, and the former one is gone. A shuffle hands it to somebody else. So a trainer takes up to 256 customers of its sample who have changed most, and seeks their former rows in the whole
of today's file (`data/src/preprocessing/lookalikes.rs`). It also seeks as many of today's own rows, which shows how often rows are alike by chance. If far more former rows are found, the run halts until the change is accepted.

**What failed.** The first rule asked that the nearest row lead the second by a margin, which a table of six columns rarely gives. Rows that are the same to the last cell now count too.

**Attacked.** An independent tester shuffled 4% of a table on a night when 30% of its rows had honestly changed, and it was published (D37). Only 64 rows were sought, and the honest ones took their places. Up to 256 now are.
It is still a sample: the moved rows must be about one in fifty, and a tenth of those that have changed as much. Five members' tables from the Taiwan data, with a real month for each night, drew no halt and no warning.

**Where no fix is possible.** If many customers share each row, as in a table of grades, a partial shuffle gives a file that an honest night can give too. Take a member whose one column is each customer's decile of spending.
Every honest night leaves a tenth of the customers in each decile, so tonight's column *is* last night's with some of its cells exchanged. A check has only the two files, so whatever halts on the shuffle halts on that honest night.
Only the share of customers who have moved is left to judge by, and the older rule halts once that is most of them. The charter's `max_changed_actions` bounds the harm below that. The README lists this among the limits.

**Tests.** `movement::a_file_that_is_partly_shuffled_or_is_shifted_by_a_row_stops_any_run`, `a_partial_shuffle_is_not_hidden_by_rows_that_have_honestly_changed_as_much` and `rows_that_change_honestly_are_not_taken_for_other_customers`, in `data`.
`honest_deciles_give_the_very_file_that_a_partial_shuffle_gives` is the argument above.

**Cost.** One more pass over the binned file, which compares each row with up to 512 others, on any night when rows have changed. The night that mends an accepted shuffle halts too, and so does one on which about 2% of the customers have honestly moved to other IDs.
