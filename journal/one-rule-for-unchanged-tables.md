# One rule for unchanged tables

## The problem

The check of a stated position had a halt for signed bytes, two warnings for others, and a shortcut for dropped rows. Each had a hole, or halted a sound table (X13 to X16, after J4).

## The rule

Bytes that a trainer has met before pass under a higher position only if they match each customer's latest update among those newly claimed (`tables/unchanged.rs`).

"Higher" needs a base. A **sighting** gives it: the lowest position that was stated for the bytes, or else the log's end when they were first met, since they can contain nothing later. A reading that compared them raises the base, while the table is read in the same way, with no more columns.

The sighting was at first a field of the reading. So it existed only if a run got that far, and lay only in a list that a restore put back (TM2, TM3). It is now an object of its own, whose name says all, and which nothing replaces or deletes. A trainer makes one:

| when | of | which costs |
|---|---|---|
| a run reads the table, however that ends | the bytes | one put |
| a run ends without this member's table | the bytes | one more reading of that table, at each of the member's trainers |
| the same files have lain there for two looks, five minutes apart | the files' stamps | a listing of the log and one put, for each export |

Copies of such a folder merge by union, so the trainers' disks keep it as they keep their other notes.

## Options

| option | why not |
|---|---|
| Compare banned columns too | A column that nobody may use would halt runs, and `ignore` would keep the same hole. |
| Compare only with the rows in the index | It has dropped those that the kept tables contain. Either a table that is put back passes, or one that truly returns halts. |
| Take 0 as the base of bytes that stated nothing | After a halt the owner states a position for those very bytes, which differ from an update. That must pass. |
| Only warn of the bank's unchanged table past a loss, since a loss of erasures changes no table | We built that first, and lost rows went back to older ones (TM4). Halting always then stopped a bank that had lost only an erasure. Now the erasure itself says whether its batch had rows. |
| Need no memory, and compare every stated position | Rows may change without updates, and a statement is the only way through for those. A column such as "days since" differs in every row. |
| Need no memory, and compare the updates that are later than the file's date | A position is some embedder's clock, which one leap puts ahead for good. A failed export that is copied into place has a new date. |
| Hash each new table at once, with no run | It reads every export twice, and at the standby too. A stamp costs nothing, and misses only a copy. |
| Keep the list of readings on the disk too | Two lists have no order after a restore, and a reading made on a bare mount point would claim that the table contains nothing. |
| Take the files' names out of the table's digest | Every stored reading would be forgotten, and a partition's name is a column. A second digest costs no second reading. |
