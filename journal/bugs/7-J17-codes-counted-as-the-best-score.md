# J17. Codes such as 9999 for "no score" counted as the best score

**Trigger.** 1% of a column of scores from 300 to 850 were 7777, 8888 or 9999, and 45% of those customers defaulted. They got the answer of 850.

**Cause.** Bins go by rank, and the model sees one score for each, so the codes lay in or beside the top bin.

**Fix.** A tied value beyond a wide gap gets a bin and an input of its own, and the score of a null. `missing` declares the codes that cannot be found so. [The design](../codes-among-numbers.md) has the options.

**Cost.** One input for each code. Bins that are stored already keep their meaning until the next `train`.

**Tests.** `each_tied_value_far_from_the_rest_has_an_input_of_its_own_and_no_rank` and `a_declared_code_is_an_empty_cell_in_every_format`.

**A code also hid a change of unit.** The Range test and the warning on updates took their limits from a column's whole range. Beside 9999, numbers from 5 to 90 could grow a hundredfold and lie within it. A column of amounts with codes now also stores the range of its other numbers, which sets the limits, and the codes, which are exempt. The whole range stays, since it admits codes among dates. Other columns, and stored bins, are as they were. See `a_code_hides_no_far_values_and_is_none_itself` and `an_update_with_numbers_far_outside_the_tables_names_the_column`.
