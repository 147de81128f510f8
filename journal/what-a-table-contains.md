# What a table contains, and which row is served

## The problem

Three programs decided which of a customer's rows counts: the embedder while it replayed the log, the run while it made a roster, and `reasons` while it searched the archive.
Each had its own account of erasures and repairs, and U91, U105, U107 and U121 are each a case that one of them missed. A version knew only the erasures among its own roster changes,
so the first version whose table contained a customer's return forgot that they had ever been erased.

A table's reach was one integer. A table that passed the comparison got the log's end, and so swallowed any update that a restore had hidden below it (U114).
The fix let the file's date hold that integer back, which halted the next night (U127).

## What was built

- `updates::rule` is the one function, with no files or clocks. `VersionTable` is the table's side of it.
- A table contains a stated position, or a set of compared batches. The member stores that, and the manifest binds it through the listing's digest.
- The manifest names the lives on the roster. An erasure is never forgotten, so it still ends an old row under a version that has sealed the customer again.

## Options

| question | chosen | not chosen, and why |
|---|---|---|
| Where is the compared set recorded? | In the member's store | In the manifest. It must be exact, and has an entry for each process that ever took a row, so it would grow in the ledger and in every receipt. The bank has no use for it. |
| Which batches does it list? | Those with rows | The whole cursor. A member's copy of an erasure has a position too, so a later table that stated its last update would seem to lack something, and halt. |
| How does the coordinator know that the bank's table contains a return? | It assumes that a changed table will pass, since the run halts otherwise. The bank's trainer checks the roster against its own finding | Waiting for that trainer. The two read the table side by side, which saves a minute at full size. |
| What does a run do on finding a gap? | It waits 5 s for the journals, and then goes on if the table's reach does not depend on the gap | Halting always. A table that states a position beyond a loss is one way to repair it. |

## Where the model was not enough

- A repaired row lies in a new batch, which no table has compared. By the model it outranked a newer table that had been compared with the original. It now goes by its position.
- The model gives a repaired row an empty life. That would have withheld every repaired row of a customer who was erased during the member's expulsion, which is worse than U120.
  It gets the life that the member's log knew at its position.

## What it costs

[E3](bugs/6-E3-a-stale-export-discarded-updates.md) has since removed the last trust in a date, and in the table before.

A date no longer holds a table back. So an older export that no run has read, and that is copied in with a new date, passes for a newer one also on the night after a table that was dated before its updates.
On every other night it already did. The two cannot be told apart from the file, and stating the position avoids it.

If a table contains an added customer's update and has no row for them, they now have no record, like a customer on the roster. The update used to stand. Versions from before 5.0.0 keep that rule.
