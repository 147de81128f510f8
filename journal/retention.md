# Nothing grows with the number of nights

## Problem

Three things gained an entry with every run or draw, and two of them were listed whole on the path of a rollback.

- Each member kept every manifest that it had signed, and listed them all at the start of every term.
- The bank kept every report, and found one by listing them all. Whether a report stood was judged from the record's last three runs, and older ones were presumed valid.
  So a void report that could not be deleted became valid three runs later. A run gave up on a report after 5 s, so a slow store lost it.
- The record listed the ε of every draw.

## Choices

**Signatures.** A member keeps those of the kept versions, and its highest. The old ones were what stopped it from signing two manifests under one number,
so it now refuses any number below its highest.

**Reports.** These are reasons, not measurements.

| how to tell which stand | verdict |
|---|---|
| List the void ones in the record until they are deleted. | The list has no bound while deletions fail, and a late write can bring one back. |
| Mark each valid one in the store after its run ends. | A crash in between leaves a version with no report. |
| **Index the valid ones in the record, by digest, in the write that ends the run.** | Nothing is listed, and whatever the index does not name is void for ever. |

The index holds the latest hundred and those of kept versions, and the rest are deleted. It adds about 16 kB to every write of the record, and reading a report now needs the ledger.
A rollback's entry points to the report of the version that it returns to, so a rollback reads and writes no report. Other runs wait for theirs to be stored, as they do for everything else.

**Draws.** The record holds their count and their sum.

## Measurement

    python3 bench/nights.py target/release/tribunal 200    # at commit 74d337d

Five members, stores in folders, and two versions a night, the second of them a rollback. The machine was very busy, and only the earlier code was a release build.

| after night | 25 | 50 | 100 | 200 |
|---|---|---|---|---|
| signatures, before | 255 | 505 | 1,005 | 2,005 |
| signatures, now | 20 | 20 | 20 | 20 |
| reports, before | 51 | 101 | 201 | 401 |
| reports, now | 26 | 51 | 51 | 51 |
| the record in kB, before | 26 | 25 | 28 | 28 |
| the record in kB, now | 35 | 41 | 44 | 44 |
| median seconds for a rollback, before | 0.53 | 0.59 | 0.57 | 0.65 |
| median seconds for a rollback, now | 0.59 | 0.63 | 0.62 | 0.65 |

Listing a local folder is too quick for 400 versions to show in the times. We did not repeat this on S3, where listings are slow.
The other folders, the ledger's file, the nodes' caches, open files and the lines of metrics stayed level. The memory of most roles wandered with no trend.
That of the five embedders together rose from 125 MB to 161 MB by night 100, and stood at 180 MB on nights 175 and 200. Three quarters of it was transparent huge pages, so we suspect the allocator,
but have not shown it. The decision log and the draw do grow, with applications and with customers.
