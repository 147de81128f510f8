# J13. A history that was cut short, or was a copy of today's table, was trained on

**Trigger.** With 50 of 40,000 rows in one member's history the AUC fell from .689 to .641. With a copy of today's table the report promised .789.

**Cause.** A first history had no predecessor, and was compared with today's table only column by column.

**Fix.** Under `require_history`, a run halts on a history with under a tenth of today's rows, or whose sampled customers all have today's very cells, unless the served version had that same history. See [the four tests](../four-tests-of-broken-data.md).

**Cost.** A member whose columns never change, or whose history is rightly that small, must have each new history accepted once.

**Test.** `a_history_that_is_a_copy_or_is_cut_short_is_doubted_until_it_has_been_served` and `broken_data::a_required_history_that_is_a_copy_stops_training_until_it_is_accepted_once`.
