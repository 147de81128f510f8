# TC9. Rows marked `dbt_is_deleted` were served

**Found** by a tester, a model, in 7.0.0, in tables and in updates.

**Cause.** Only exact names were doubted in a column that the table has.

**Fix.** A name is doubted also after a tool's prefix, if it ends in `is_deleted` or `is_delete`, or if it begins with `_` and speaks of deletion. To doubt every name with "deleted" in it would refuse sound features such as `cards_deleted`.

**Cost.** A feature such as `card_is_deleted` needs a line in `change_marks`.

**Test.** `undeclared_marks::a_tools_prefix_does_not_hide_a_mark_and_features_about_deletions_stay_features`.
