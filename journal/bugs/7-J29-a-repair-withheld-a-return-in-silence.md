# J29: a repair withheld a returned customer in silence

**Seen.** The bank erased a customer and added them again just before a backup. Its store was put back, and the journals returned all that it lacked.
`repair lost-updates` was then given a file with that customer's present row. It succeeded with no warning, and the customer was unknown until `update` sent the row again. `export new-customers` did list them.

**Cause.** Once everything has come back, a repair's rows go undated to the start of what was recovered. They outrank a row from before the backup, and are withheld for anyone who was ever erased. That is [the rule](../../docs/recovery.md#repair-from-the-files-that-were-sent), and the command should name those customers.
It finds them by the repair's position, and looked only at the first batch that reaches it in each ordinary stream. With no gap, a repair is written in such a stream. So the warning came only if the writer had stored nothing else in that stream from the recovered positions on.

**Fix.** The index keeps the batches of repaired rows by position. `a_repair_after_a_recovery_is_found_at_its_position_although_the_feed_has_gone_on` fails without that.

**Not changed.** The row is still withheld, since nothing shows that its file followed the erasure. Serving the return in its place would be stale if the file held a later change that no journal had.
