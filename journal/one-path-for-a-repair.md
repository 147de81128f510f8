# One path for a repair

## The problem

7.0.0's command had two paths. With an open gap it obeyed the operator. With none, it took the last put-back for the loss, and put everything below that ([X8](bugs/8-X8-a-listed-erasure-was-skipped.md), [X9](bugs/8-X9-first-at-was-ignored.md), [X10](bugs/8-X10-an-earlier-restore-placed-the-files.md)). That is right only if the journals had everything, which no node can know. The choices lay in the command and the intake, so the seeded schedules reached none of them.

## What was built

`updates::repair` has all the choices, and the command and the intake only carry them out. A position needs no knowledge of the loss. Without one, the log uses three facts:

| a surviving row or table | is |
|---|---|
| above the gap and all that was put back | later than the restore, so it stays |
| up to the gap's end, or with no gap up to the end of what was put back | what `older` and `newer` speak of. With no word it stops the repair, unless it lies below the gap |
| anywhere else | on an unknown side of the restore. It stops a file with no word or with `newer`, unless that only repeats it |

`tests::repair_schedules` drives that code through backups, restores that spare either journal or the gateways' floor, put-backs that nobody repairs, and truthful lists that leave out positions or merge files. A repair must fail or be right, and true positions must never fail.

## Options

| option | why not |
|---|---|
| Refuse every repair when no gap is open | It is one path, but a whole consortium's restore shows no gap, and `update` would put the files above whatever was sent since. |
| With no gap, put `newer` at the log's end | It replaces rows that were sent after the restore. |
| Let a put-back expire | No time is right, and a restore an hour ago is as wrong as one last year. |
| Let `newer` outrank a row that was put back above the gap | The rule would have to rank stored rows differently, and old logs would change their answers. The repair fails instead. |
| Give every repaired erasure the loss's end for its position, which has no race | A late journal's row from beyond the noticed loss would then bring the customer back. |

## Wrong guesses

We thought that a repair with no gap needed no end. The schedules showed its `newer` rows keeping out a later repair's true positions, so it now ends with a note like any other.

We took every row above a gap for later than all that the operator lists. The schedules found a gap that stayed open through a backup and a second, unnoticed loss. `newer` then lies below rows that are older than its file. The repair now refuses if a listed position shows that. If none does, the log cannot tell it from a sound repair, so mend one loss before the next backup.
