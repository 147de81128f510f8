# S3. The decision log's small files filled the etcd of the bank's store, and all writing stopped

Found by the review of 1.0.0.

**How it showed.** Two lightly used gateways wrote a file a second, and each name takes 517 bytes of SeaweedFS's etcd. Its default 2 GB would have lasted 48 days.
With a small quota, every put then failed, and went on failing after deletes, since the alarm stays.

**Cause.** A gateway finishes a file every 2 s, and nothing joined them.

**What was not chosen.** A file a minute gives ten gateways only 300 days, and `explain`, `--check` and the reviews would all wait a minute for a decision.
Writing the rows again as one ordinary Parquet file would have broken the chain, since each file names the digest of the one before. A forger could then have replaced a joined file by itself.

**Fix.** Every ten minutes, each mirror joins up to 1,024 of a stream's files, or about a million decisions (`decisions/src/joiner.rs`). A joined file holds them byte for byte, after a list of
their names and places, and ends in a Parquet footer that points to all their row groups (`joined.rs`). A search reads each small file by its range, so the choice among rivals and the chain are as they were.

| what could go wrong | why it does not |
|---|---|
| A mirror crashes. | Nothing is deleted before the joined file has been read back, and each file in it checked. Any mirror finishes the work, from the store alone. |
| Two mirrors work at once. | They cut the same batches, which give the same name. If they do not, a file is held twice and read once. No joined file is ever deleted. |
| A backup or a listing misses both. | The small files go only in the next round, ten minutes later. A search that misses a file lists its folder again. |
| The store is put back between the reading and the deletes. | The mirror first keeps the joined file in its `sent`, and sends it again. |
| Gateways send the small files again. | A node reads the lists of the joined files before it calls one of its own lost. One that comes late all the same is deleted or joined later. |
| The store refuses deletes. | Nothing more is joined while a file waits to be deleted, so it does not come to hold the whole log twice. Its names then grow as before, which only a larger `log_every_ms` slows. |
| A delete or a put lands late. | A late delete finds a file that is joined, and a late put brings back one that the next round deletes. |

The recipe now sets a quota of 8 GiB, and says how to compact, defragment and disarm. `doctor` warns of a day that was not joined, and names the etcd among the things to check when puts fail.

**What else gains names.** These were counted from the code.

| what | names | bound |
|---|---|---|
| the decision log | 43 a day for each gateway, 2,500 more for a day at the peak, and 3 for each stream | None, but ten gateways take 16 million names in 90 years, or in 15 at the peak, by when they have written 650 TB. |
| the log of updates | 256 loose segments, and two for each pack of 256 | A daily sweep joins small packs, and drops what the tables contain. The archive gains at most one for each pack, and expires with `explain_days`. |
| the overlay | one for each 256 entries, which would be 13,500 a day at 40 entries a second | They go with their version. Even at that rate, it takes three years with no new version to use 16 million. |
| heads, signatures and copies of the ledger | a few | Each new one deletes the older. |
| models, baselines, reports and sheets of conduct | some tens for each version, and one a day for each node | None, but that is about a million in 50 years. |

**Tests.** `decisions/tests/log/joining.rs`. Its first test runs a real mirror, and fails without the joiner. The others cover the rows of the first table.
On a real cluster's store, `decisions`, `--check`, `explain`, pandas and DuckDB all read the joined files rightly, and restarted gateways sent no joined file again.
`s3_takes_writes_again_after_the_documented_cure_for_a_full_etcd` fills a real etcd through SeaweedFS, and runs the document's commands.

**Cost.** Mirrors read each decision from the store twice and write it once more, and hold about 100 MB while they do. A joined file is about a fifth larger than its files if they are tiny.
Those who read the files directly see a decision twice for ten minutes, so the documented commands now drop repeats. `--check` does not read a joined file's own footer, so damage there loses nothing and is no gap,
but stops a direct reader. The store must serve ranges, and the bank's key must be allowed to delete.
