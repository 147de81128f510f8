# UR2, UR3 and UR4. A warehouse's feed of another tool's events was still misread

**Found** by a tester, a model, in the fixes for UK8 and UK11. Each gave wrong rows to about half or all of 200 customers, with no warning.

| | cause | fix |
|---|---|---|
| UR2: a nested deletion was served beside a warehouse's `INSERT`. | Any mark counted as a repeat of the nested one. | A warehouse's does not. |
| UR3: the lines broke a tie in the inner tool's time. 7.0.0 refused that file. | The inner tool's feed is a stream, but the warehouse has shuffled it. | Such a tie is refused. |
| UR4: an appended deletion was dropped if the events had no order, or were Delta's within Snowflake's. | The inner events were known only by their order, and Delta's mark was taken for the outer one. | Their mark shows them too, and Snowflake's is the outermost. |

**Cost.** Those ties need `feed.order`.

**Test.** `feed_order::a_warehouses_lines_break_no_tie_and_its_mark_hides_no_deletion`.
