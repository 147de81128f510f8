# K50: a test filled a disk that failed no write

**Seen.** `doctor_finds_one_full_disk_among_a_stores_servers` failed once in a full run: `doctor` said that the store could be written and read.

**Cause.** The test filled the second of three SeaweedFS servers. SeaweedFS gives a bucket six volumes, each on two servers that it picks at random, and a put fails only if all its tries meet the full disk.
With three of the six volumes there, 16 of 144 puts failed. With four, 72 of 288 did. That fits three tries: (k/6)³ of the puts fail for k volumes.
`doctor` makes 96 puts, so it misses a disk with two volumes in 3% of runs, with one in 64%, and with none always. Over the placements, that is 1.4% of the test's runs. The failed run's placement was not kept.

**Fix.** The test asserted that writes fail, which is false of a server with no volumes. It now fills the least busy server that has at least three of the six, and asserts the same. The busiest was tried first, but a second reader showed that a quarter of the puts would then have passed.
`doctor` is unchanged. Four times as many puts would still miss one volume in 17% of runs, and such a store fails one put in 200, which nodes repeat. That miss stays open.
