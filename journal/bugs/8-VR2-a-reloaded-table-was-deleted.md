# VR2. A reloaded table's customers were deleted if its cells said `I`

**Found** by a tester, a model, in the fix for UZ4, which caused it. A warehouse's table kept SQL Server's marks as cells. Its reload withdrew 100 of 100 live customers.

**Cause.** Any tool that had only inserted was ranked first, even one within the tool that had rewritten the rows.

**Fix.** No tool counts within one that has done more than insert. Of two warehouses either may be the outer, so [every reading must agree](../every-reading-of-a-feed.md).

**Cost.** A deletion by Snowflake's mark in a later commit of Delta's needs `feed.order`, since a reload gives the same rows.

**Test.** `feed_stacks::another_tools_marks_that_a_warehouses_table_keeps_as_cells_do_not_hide_the_truth`.
