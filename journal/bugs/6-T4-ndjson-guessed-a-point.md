# T4. NDJSON gave its strings a decimal point

**Found by** a tester (a model) of members' files. A tester (a model) of the clients met it through Python, as C1.

**How it showed.** Against a table with a decimal comma, `"4,241"` was read as 4241 and `"1.739"` as 1.739. All 300 unchanged rows changed.

**Cause.** The guard needed a stated comma, and a point in the cell.

**Fix.** A string with two meanings is refused if the description or any column of the bins has a decimal comma, unless its own column holds categories. Elsewhere its point is only presumed, as between commas.

**Test.** `meanings::text_in_ndjson_is_not_given_a_point_if_the_table_has_a_comma`, in `data`, was seen to fail without the fix.

**Cost.** A feed beside such a table must send numbers with three decimals as JSON numbers.
