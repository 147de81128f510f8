# E70. What was found of a table outlasted its description

**Found by** a tester (a model) of the fixes. The first way is in 5.0.0 too.

**How it showed.** Each discarded 60 acknowledged updates, with no warning.

- A run read a stale export under a wrong `id_form` or `ignore`, so that it saw no row that differed from an update. It halted for another reason. Once the description was corrected, the same file was published.
- An old export was put back under the present `contains_updates`. The candidate warned, so the operator cancelled it and removed that line. The next run still believed it.

**Cause.** `tables::find` remembers what a file contains by its bytes alone, even if the run fails, and a later reading replaces an earlier one.

**Left to try.** A reading should count only under the description that it was made with, and bytes that have had two should halt unless they state a position. That has not been built.

**Tests.** `what_was_proved_of_a_file_counts_only_while_it_is_read_in_the_same_way` and `a_position_that_has_been_taken_back_is_not_believed` are expected to fail.
