# V5. A cached file that went bad changed the model, and dropped updates and erasures

Found by the review of 1.0.0.

This also covers V16 and V25.

**How it showed.** Half of a cached file was overwritten while its node ran. With a trainer's shard or the coordinator's labels, `train` gave another
model. With the embedders' rosters, acknowledged updates and erasures were not served. The cases are `damaged_cache_changes_the_model.py` and
`damaged_cache_drops_updates_and_erasures.py`. In `leader_with_a_broken_disk_keeps_the_lead.py` (V16), a leader whose disk took no large file paused the run for ever.

**Cause.** `Cache::load` hashed a file once, and then read its map for hours. It also needed a working disk for anything over 16 MB.

**Fix.** `Cache::load` is gone. Rosters, labels and a trainer's inputs are held in memory, as a gateway's bundle is, and so need no disk. Only shards
are read in place, since a table may exceed memory. Each row's 32-bit checksum is taken from a private copy that has matched the shard's digest. A
row is copied out of the map, checked, and only then decoded. After a mismatch nothing leaves the trainer and nothing is stored: the term ends, and
the next one fetches the shard again. The files that an ingest spills (V25) now have a checksum too.

A mapped file that is cut short, or a disk that returns an error, still kills the trainer with `SIGBUS`. Its standby takes over.

**Tests.** `training::bad_caches` damages tables, labels and rosters under running nodes. The coordinator's
`a_leader_whose_disk_is_broken_loads_a_large_list_of_customers` covers V16, and fails if the run's inputs are read in place, as they used to be.
`cells_that_change_on_the_disk_are_refused` covers V25.

**Attacked.** An independent review changed every node's cached files in mid-run, in four ways: it flipped one bit, swapped two pages, cut the file to 100 bytes, and
deleted it. Each run ended with the clean run's model, and the same answers for 4,000 customers. It also found that V16 had no test that
failed without the fix, so the one above was added.

**Cost.** Embedders, trainers and the leading coordinator keep each roster that they use in memory, which is about a gigabyte at full size. A trainer
keeps 4 bytes for each row, and copies and hashes each row that it reads. The time was not measured.
