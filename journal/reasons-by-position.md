# Reasons by the position of a row

## The problem

A decision recorded how far each member's log had been served. `reasons` then worked out again which row that meant, from the member's archive and the bank's *outline* of the version:
who had been added, who had returned at which revision, and what each member had first answered. After a loss of entries the outline could not be rebuilt, so it grew lists of who was in doubt.
R34, R35, R36, R62, R63, R64 and D46 were all bugs in that reconstruction.

## What was built

A decision names the row: its position, 0 for the table's, or null for no record. `reasons` fetches that row or refuses, and `notice write` compares two numbers. Neither needs anything of the bank's but the decision and the heads.

## Slopes that name no decision

One file of slopes for each version, good for every customer, is how members are told to work. For a past version that needs to know where its updates ended.

| option | verdict |
|---|---|
| Explain the table's row | It cites an erased row for a customer who had returned. That is R62 again. |
| Refuse whoever has a row in the log, or was erased | An update from months later would end a version's reasons, and so would the erasure of a declined applicant. |
| Require `--position` | It breaks every program that follows the documents. |
| File the version's last cursors, and each added customer's life | Chosen. The member calls the rule on those. No decision depends on it, so if it is lost the command asks for a position, and nothing is rebuilt or doubted. |

## Decisions from before 5.0.0

Keeping the old archive's reader and the outlines would have kept most of what was to be deleted. But an old decision has the bank's position too, and that says which erasures had been made.
So its row is the rule's value over the converted batches up to the member's position, under the erasures up to the bank's. `--revision` finds the bank's position in the decision log.
Without it, only customers who were never erased under that version are explained.
