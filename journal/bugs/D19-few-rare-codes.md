# D19. `grade apply` refused a few sound rows

Found by the review of 1.0.0.

**How it showed.** A row with the rare code `777` was graded within its table, and refused alone as CSV: "the model was trained on strings here" (`grade_apply_refuses_a_few_sound_rows.py`).

**Cause.** A column of categories was held to have turned into numbers if it had only new numbers, however few rows there were.

**Fix.** For a grader, that verdict now needs a file of a thousand rows (`data/src/binned.rs`). A run always reads a whole table, so it judges one of any size, as before.

**Test.** `misreadings::a_few_rare_codes_do_not_turn_a_column_into_numbers`, in `data`.

**Attacked.** An independent review read the rule, and reran its test. It found nothing new.

**Cost.** None.
