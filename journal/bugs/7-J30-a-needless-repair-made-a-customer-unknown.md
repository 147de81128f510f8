# J30: a needless repair made a customer unknown

**Seen.** The witness broke P41 on seeds 72001, 72003, 72010 and 72016. The bank had erased a customer and added them again just before a backup. Its store was put back, and the journals returned all that it lacked.
The operator still ran `repair lost-updates`, with a file that began a little before the backup, and so had that customer's present row. From then on the customer was unknown, although nothing of theirs had been lost. [J29](7-J29-a-repair-withheld-a-return-in-silence.md) had only added a warning.

**Cause.** A repaired row with no position may be from before an erasure, so it is withheld for anyone who has been erased. It also outranks the row from before the backup. Nothing looked at what the two rows said.

**Fix.** The embedder compares such a row with the customer's present one, if that follows every erasure. If the two are equal, the repaired row is stored in the customer's present life. It can bring back nothing from before the erasure, since it says only what is already served.
`a_repair_that_repeats_a_returned_customers_row_leaves_them_known` fails without that.

| option | why not |
|---|---|
| Leave the row out of the repair | It would no longer hold its place, so an older file's row for that customer could take it. |
| Serve the return whenever the repair's row is in doubt | That is stale if the file holds a later change which no journal has. |
| Refuse a repair once the journals have put everything back | A loss ends where the survivors' knowledge does, so the files may have more. |

**Not changed.** A row that differs is still withheld, and the command names its customer. The comparison is exact, so that may also happen to the same row in another format.
