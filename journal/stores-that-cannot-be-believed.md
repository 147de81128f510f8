# Stores that cannot be believed

Until 6.0.0 a put that had returned was taken to be durable. Garage 2.2 breaks that in three ways: it [takes an object back](bugs/6-K7-batches-missing-from-a-busy-garage.md) if a repeated put is cut short, it [acknowledges blocks that full disks have refused](bugs/7-J9-garage-acknowledged-puts-to-full-disks.md), and it acknowledges before its metadata is synced.
A tester (a model) emulated a power cut of all three servers at the acknowledgement, and 6 of 10 puts were gone. A second later, none of 3 was.

## Putting to Garage

| option | verdict |
|---|---|
| 6.0.0: an upload only to replace an object, and puts that go on for a minute after their caller has gone | It left K7 open, and a put that lingered could bring back an object that had been deleted meanwhile, with erased rows. Removed. |
| Every object of 3,072 bytes or more as a multipart upload, read back | **Chosen.** |
| First put the bytes under a scratch name, and read that | Blocks are shared by content, so a full disk could then not spoil a note that is being replaced. But it adds three calls, and a node that dies leaves rows under a name that no erasure knows. Not built. |
| Require 2.6 | conda-forge has only 2.2, so we could not test it. `garage_version` lets an operator say so. |

One writer, three Garage 2.2 servers with `deploy/garage.toml`, a development build, and runs in turn. The machine's load was 130 to 320, so only the ratios mean much. Medians of three runs each:

| object | plain put | upload, read back | ratio |
|---|---|---|---|
| 10 KB | 68, 89, 95 ms | 264, 300, 400 ms | 3.4 to 4.2 |
| 4 MB | 137, 122, 117 ms | 339, 357, 321 ms | 2.5 to 2.9 |

That also slows the answers for which the store stands in on two sites. Smaller objects, such as claims and most single-row batches, are put as before.

**Knowing Garage.** The version in a put's reply came too late for a process's first put. Now a process first reads a name that no object has, and Garage's error has words of its own, from 1.0 to 3.0.

**Unfinished uploads** hold bytes that no listing shows. A node that aborted its own could cross the upload's last step, and by Garage's source the abort would then win, which is K7 again. Listing uploads walks the whole bucket. So nodes add a lifecycle rule, and Garage removes them itself.

**An unreadable object** reads as empty. We first meant to return an error of its own, but every reader already handles a file that was cut short, and few handle a new error. It takes six prompt failures in a row, from every server, each with the name found. Only Garage is judged so: it finds a name through a majority that must include a holder of the bytes, whereas SeaweedFS can have its names up and its volumes down.

## When a node drops its own copy

The rule is in `cluster/store/settling.rs`: **a copy goes only once the store has been seen to have it, 5 s or more after it was last sent.** A folder is synced, and needs no wait. We went through every deletion from a node's disk:

| place | before | now |
|---|---|---|
| The outbox of decisions | The file moves to `sent`. If that failed, it was deleted at the acknowledgement. | It waits for the rule. |
| A segment whose file the outbox would not take | The file went straight to the store, and the segment was emptied. | It waits for the rule. |
| `sent`, when a file is too old or too much | One last reading, which might send it again, and then it went at once, even if the reading had failed. | It waits for the rule. If the store does not answer, the files of its last 65 s stay, since no round may have seen those. The rest go, or the disk would fill. |
| The journal of updates, when a file is too old or too much | It went, even just after it had been put back, or while the store still lacked it. | It goes only after a look that began 5 s after it was last written or put back, and that found its batches. |
| Release 4's journal | It went right after the conversion. | The conversion is checked again by the rule. |
| A mirror's segment, when the store has its file | The store's file is first copied to `sent`. | Unchanged. |
| Loose files in `sent`, when they are joined | The joined file is first copied to `sent`. | Unchanged. |
| Notes of added customers | A longer edition on the same disk replaces a shorter. | Unchanged. |
| Coordinators' copies of heads | They go 64 versions later. | Unchanged. |
| Caches, shards and checkpoints | They are checked by digest, and made again if the store has lost them. | Unchanged. |

Some objects are deleted *in* the store right after what replaces them is put: loose batches, merged packs, spares and old votes. We left those. On three Garage servers the deletion is a later commit in the same database, and LMDB can undo only the last, so a server that keeps the deletion keeps the put. That is from reading, and does not cover more servers than copies.

## Listings and deleted names

See [J10](bugs/7-J10-a-versioned-bucket-kept-erased-data.md), and `updates/log/skipping.rs` for why a listing may begin above them.

## S3's 5 GB

Tables and bundles are in shards, and packs have about 8 MiB. But the saved index of updates and a thinning's list of dead rows are each one object, which grows with the log. Rather than bound each kind, a bucket sends anything over 1 GiB in parts. An object of 5.5 GB went to MinIO in 45 s, and came back with its digest. Ceph's trial disks are too small for that.
