# Scoring people who are new to the bank

A run sealed only the roster's rows. So an applicant whom the bank added by `update` got nulls from every other member, and was referred with `no_record`, even if all four had that person in last night's table.
Each member had to poll `export new-customers` and send the row again.

## What we chose
A run also stores the binned rows of everyone off the roster who was never erased (`member/strangers`). The rule of updates did not change: the table now *speaks for* those people, as it did for a few before.

- **Volumes** of 65,536 rows, in the order of their keys, each in pages of 128. An embedder holds only the list of volumes, which is about 3,000 entries for 200 million people. A look-up is two reads of a range, the head and one page, each checked by its digest. With 400 columns both are about 32 KB.
- **Rows are packed and not compressed.** They count against the store's quota, which the bank can probe, so no size may depend on anyone's cells.
- **Volumes go with their version.** Before an embedder signs a row, it writes that row in a note, and only the notes stay for `explain_days`.
- **Damage costs only its own rows.** The member is missing for them, and its other updates go on. If the version's other objects are absent too, the store is taken for unmounted and the answer waits, since a signed answer is never taken back.
- **A reply looks up at most 1,024 people**, so that a large addition cannot outlast the coordinator's patience on S3.

## Options that lost
These were reasoned out, and not built. The sizes are for 200 million strangers with 300 bytes each.

| option | why not |
|---|---|
| Keep everyone in the map of waiting rows | It is loaded whole, which is over 60 GB for each version in use. |
| Seal the strangers' embeddings too | It is smaller, but `reasons` needs the cells, and the night would embed people who never apply. |
| Archive the strangers as patches, like tables | One column that changes for everyone, such as a count of days, leaves 32 bytes of key for each person and night: 600 GB over 90 days, about people who never applied. |
| Thin a version to those who were added, when it is retired | Only the embedder that the coordinator asks knows who they are, and only in memory. A crash would lose a decision's reasons. |
| One note for each reply | Additions come one at a time, so a version could have a million objects. An open note is rewritten instead, up to 512 rows. |

## Measured
`bench/newcomers.py`, with 20,000 customers and a million strangers, 200 features, and stores in folders. It was one run of a test build, on 32 cores at a load of about 100, with 25 submissions in each line.
A wait runs from before the bank's submission until a gateway scores the customer with nobody missing.

| customers in a submission | median | longest |
|---|---|---|
| 1 | 224 ms | 363 ms |
| 100 | 610 ms | 938 ms |
| 1,000 | 726 ms | 1,355 ms |

The telecom's strangers took 62 MB, and the notes of 27,525 additions 2.2 MB in 54 objects. The script fails on the build before this change, with `no_record`.
We have not measured S3, where a look-up adds two reads in a row, a put and a delete, nor more than a million strangers.

## What it costs
- The bank can get any kept version's embedding of anyone whose ID it knows, by adding them. It could already by putting them on a roster, but that took a run.
- A store that is put back loses the notes since its backup. Once that version has gone, `reasons` refuses for those customers.

## A wait that was not work
The coordinator keeps one call open at each member, which ends after a second with no news. New customers go in a second call. If the first ended meanwhile, the coordinator dropped the second, and the member began its look-ups again.
`rows_sent_total` showed it, by counting more rows than the bank had added. It now waits for the second call.

| 80 submissions of 1,000, among 300,000 strangers | median | longest | rows that were signed twice |
|---|---|---|---|
| before | 277 ms | 587 ms | 3,000 |
| after | 268 ms | 438 ms | 0 |

Those two ran side by side, on test builds at a load of 50 to 100. The rest is mostly processor time: each node on the way spent 60 to 130 ms for a submission, its idle work included. A member's three notes take 24 syncs in a row, which came to 12 ms in one trace.
