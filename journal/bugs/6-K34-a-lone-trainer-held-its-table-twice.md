# K34. A trainer without workers held its table on disk twice

**Found by** the project's own night at 40 million customers by 2,000 columns.

**How it showed.** Trainers filled their disks of 26 GB.

**Cause.** A table's sorted rows wait in 64 files with no name, and each file should go with the last shard that needs it. The reading, which is kept in case rows must be binned again, held all of them open.

**Fix.** 9adebbd0, in 5.0.0: the reading holds them only while it sorts.

**Test.** `a_lone_trainer_frees_a_shards_sorted_rows_before_the_last_shard_is_stored`. It hangs the put of one of two shards, and counts the trainer's open files. Our first version had one shard, and failed with the fix in, since a task keeps its rows until its shard is stored. The second took it for success when the hung put was given up after five minutes.

With a release build and 1.5 million rows by 200 columns, a trainer's disk held 224 MB, then 76 and 186 MB, and then 250 MB. The night at full size has not been run again.

**Cost.** None.
