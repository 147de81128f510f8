# T52. A rare `Y` was scored like `N`, with no warning

**Found by** a tester (a model) of members' files.

**How it showed.** Among `N` and nulls, a `Y` in under eight sampled rows gave the same inputs as `N`.

**Cause.** The model learns only whether such a column is null. That counted as reaching the model, so the promised warning was not given.

**Fix.** The table's warnings name the column and the row. The score stays, since so few rows can teach nothing.

**Test.** `a_rare_yes_that_the_model_cannot_tell_from_no_is_named`, in `data`. It was seen to fail without the fix.

**Cost.** None.
