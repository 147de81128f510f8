# S4. The repair for a store's lost disk only simulated

Found by the review of 1.0.0.

**How it showed.** After the documented `volume.fix.replication`, and with a second server down, some objects could not be read.

**Cause.** Without `lock` and `-apply`, SeaweedFS only prints what it would do. The step had never been tested.

**Fix.** The document gives the three commands. It also warns against starting a server from an old folder (S5), and says what to do about an object
whose name has outlived its bytes (S6). Those two have entries of their own.

**Test.** `s3_has_two_copies_again_after_the_documented_repair_of_a_lost_disk` takes the commands from the document, and runs them on real servers.
It failed at first, because SeaweedFS copies no volume from a loopback address unless it is told to. The tests' servers now are. That also showed
that the command exits 0 when every copy fails, so the document says to repeat it until it finds nothing to do.

**Attacked.** An independent review doubted that the recipe works without the flag that the tests' servers were given. It emptied one of `bench/servers.sh`'s servers,
which have private addresses and no such flag. One repair copied four volumes, and the next found nothing to do.

**Cost.** None.
