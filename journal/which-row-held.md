# Which row held

**The problem.** One gap was chosen for a whole table of periods, from a list of five, and each day was a snapshot. Ordinary exports lost a third of their loans' rows, or nearly all (X32 to X34). The new rules depend on a customer's *other* rows: a period lasts until a next one within a day, and a month's latest row counts. But the join streams past rows in any order, on many machines.

| option | verdict |
|---|---|
| Lengthen the list of gaps | The next database has another. |
| Let every `to` reach a day further | A leaver of 31 January gets a row for February in a table whose `to` is the next `from`. |
| Have the check list the exceptions | The list has no bound, and names customers. |
| **Sort every row that may bear on a loan, and choose as the shards are made** | Chosen. A loan's rows share their key's start, so they meet in one task. The rest of the key holds the dates, so an entry is no longer. |

`Span::holding` is the whole rule. The join, `doctor`, the monthly guards and graders call it, and `Span::overlaps` uses the same ends.

**A wrong guess.** We expected that the rule would do away with a table's convention. It cannot: a leaver has no next row, and `to = 2025-01-31` is then either their last day or their first day away. So the way in which most periods meet still decides for leavers, and for nobody else. Months go the same way, since `202403` may be the last month or the next one's first.

**Zones.** To read every stamp on its own clock would be simpler, but a row of 22:00 on 31 January in New York would then serve loans that began before it, in UTC. Only a day's first instant and last minute are read so.
