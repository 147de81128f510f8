# X1. A Garage server that returned after two days destroyed finished objects

**Found** by a tester (a model) in 7.0.0. One of three servers died while a bundle was stored, and came back two days later with its disk intact. Objects that the other two had held were then gone from all three.

**Cause.** 7.0.0's nodes added a lifecycle rule that aborts unfinished uploads. Garage applies it to each server's own table as that starts, and an abort wins over a finished upload when copies merge. The server had seen uploads begin, and not end.

**Fix.** No node writes a rule. Each removes ours when it starts and every hour, and `doctor` fails on any rule that aborts uploads on Garage.

Unfinished uploads can hold erased rows, so something must still remove them. We tried each way on three Garage 2.2 servers. Forty uploads began, one server was killed, thirty uploads were finished, and the server was started again. One run each:

| at the returned server | finished objects left, of 30 |
|---|---|
| nothing | 30 |
| `garage bucket cleanup-incomplete-uploads`, which 7.0.0 advised where a proxy forbade the rule | **0** |
| S3's listing of uploads, and S3's abort of each | 30. It listed all 40, and refused the 30 with 404 |

Garage's command asks a majority, but each server filters its own table first, so only the stale one's word comes back. S3's abort reads the one object from a majority. So **nodes abort an upload through S3, once two listings an hour apart have shown it**. That needs no wall clock, and no put is still in its last step after an hour.

**What no node can mend.** A server that went down under 7.0.0 has the rule in its own copy of the bucket's settings. The changelog says to treat its disk as old. That is from reading Garage's source.

**Cost.** Two calls an hour from each node on Garage, one of which walks the bucket. An unfinished upload goes within two hours, where it took up to two days.

**Tests.** `store::unfinished::tests`, on real Garage servers; `only_a_large_object_on_a_garage_that_may_be_old_is_sent_as_an_upload`, which fails on 7.0.0; and `doctor`'s `a_rule_that_aborts_uploads_on_garage_fails_even_while_a_server_is_silent`. The test that required the rule is deleted.
