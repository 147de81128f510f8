# One rule for unchanged tables

## The problem

The check of a stated position had a halt for signed bytes, two warnings for others, and a shortcut for dropped rows. Each had a hole, or halted a sound table (X13 to X16, after J4).

## The rule

Bytes that any run has read before pass under a higher position only if they match each customer's latest update among those newly claimed (`tables/unchanged.rs`).

"Higher" needs a base, so a reading has two positions. One rests on the owner's word: the lowest that was stated, or else the log's end when the bytes were first read, since they can contain nothing later. The other rests on comparisons, and counts only while the table is read in the same way, with no more columns.

## Options

| option | why not |
|---|---|
| Compare banned columns too | A column that nobody may use would halt runs, and `ignore` would keep the same hole. |
| Compare only with the rows in the index | It has dropped those that the kept tables contain. Either a table that is put back passes, or one that truly returns halts. |
| Take 0 as the base of bytes that stated nothing | After a halt the owner states a position for those very bytes, which differ from an update. That must pass. |
| Only warn of the bank's unchanged table past a loss, since a loss of erasures changes no table | We built that first, and lost rows went back to older ones (TM4). The bank can write its rows in another order, as a member can. |
| Take the files' names out of the table's digest | Every stored reading would be forgotten, and a partition's name is a column. A second digest costs no second reading. |
