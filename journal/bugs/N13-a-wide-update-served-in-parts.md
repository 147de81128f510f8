# N13. A wide CSV of under 8,192 rows was served in parts

Found by the review of 1.0.0.

**How it showed.** In `wide_update_is_served_in_parts.py`, one submission has 4,000 rows of 400 columns. Some answers saw its first customer changed, and its last not.

**Cause.** The CSV reader ends a batch at 4 MB, and each batch became at least one entry of the log. Only an entry is served whole.

**Fix.** `Source::whole_rows` fills each piece from as many batches as it takes.

**Test.** `updates::a_piece_of_wide_rows_is_as_long_as_any_other` in `data`.

**Attacked.** An independent review handed in Parquet of several row groups, with a column of nulls and with dictionaries that together overflow their keys, on real processes. The joined piece was accepted.

**Cost.** The rows of a wide submission are copied once more at the intake.
