# VL1. A failed export passes if no update came after its files were noticed (open)

A tester, a model, showed it on real processes. It is what is left of [UL2](8-UL2-a-halt-advised-too-high-a-position.md).

**Trigger.** Payroll sends nothing between two exports, so Monday's table rightly states the last one's position. It sends 200 rows within ten minutes, and no more. No run reads the table. Tuesday's export fails, and its script states the log's end. The refresh is published, and 199 of those answers go back, 40 from decline to approve.

**Cause.** Files that state an earlier table's position may be waiting for their own. So they are sighted with the log's end as a bound, and pass unchecked up to it.

**Why no fix was found.** An honest export can have the same bytes, log and positions: it follows those 200 updates, the rows have changed again at the source, and its position is written late. Only the delay differs. We weighed these on paper, and built none.

| option | why not |
|---|---|
| Compare the table with the updates under the bound too | It halts that honest export. |
| Believe a position that a second look finds unchanged | The tester's case took eleven minutes, so the wait would have to be so short that it halts the same export. A wait of hours would catch a real Tuesday, and is the one to try, but it only narrows the gap. |
| Halt only if the differing rows are as the last table had them | A row may honestly change back, and a new customer's row was in no earlier table. |

**What avoids it.** Write `contains_updates` only once the export has succeeded.

**Test.** Expected to fail: `a_failed_export_halts_though_no_update_came_after_its_files_were_noticed`.
