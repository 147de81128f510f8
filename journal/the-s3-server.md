# The S3 server, and the folder store

**Problem.** A commit is only as durable as a put. The tests need a real replicated S3 server that `cargo test` can fetch, and
operators need settings under which an acknowledged put survives the loss of a machine.

**Options.** SeaweedFS 4.48 is one program on PyPI, and a cluster starts in 13 s. Garage has quorum writes, which should suit silent servers
better, but would have to be compiled on each fresh machine. It was not tried. Timings here are from a busy shared machine.

**What it took.**
1. *Syncing.* With `fs.configure -fsync`, two copies, and names in etcd, `strace` shows the data file synced on two servers and etcd's log on
   all three, before the put returns.
2. *The index is not synced.* We guessed that it would be rebuilt from the data. We cut the indexes short, as a power cut might, and restarted:
   18 of 21 acknowledged objects could not be read. After `weed fix`, all 21 could. So it runs before every start, and a test empties every index.
3. *Servers that start together* on an empty etcd each invent an identity for it, and one crashed copying from another. We write the identity first.
4. *A killed leading master* stops writes for 18 s. Our client gave up after 20 s, and the fault test failed. With step 3, and the client
   now persisting for 45 s, the unchanged test passes.
5. *A frozen server* stopped writes for as long as we watched, over three minutes. Each filer knew all three etcd servers, and has no timeout
   on them. Now each knows only its own. Writes then came back after 110 s and 89 s in two trials. SeaweedFS's keepalive is fixed at 80 s,
   so this is a miss that we cannot tune away. `cargo test -p cluster -- --ignored` tests it.

With etcd down, a read is an error and not "no such object", which matters because a lost object starts a recomputation. That is tested.
[Real power loss](power-loss.md) was tried later, and found one more trap. A torn last write remains unproven.

A 400 MB object took 2.8 s to save and 0.8 s to load, digest included. In a folder it took 1.3 s and 0.3 s.

**The folder store does not use `object_store`**, though S3 does. Reading its local backend, with syncing on, showed two gaps when processes share
a folder. It syncs only the directories that it made itself, so a put can return while another process's new directory is still unsynced. And
a crashed put leaves `name#1` for ever, which cannot be swept safely because the next writer reuses that name. Ours writes a locked draft with a
random name, renames it, and syncs every directory above (checked with `strace`). The cache uses the same code without the syncs.

## A folder for each object

In the audit on separate machines, two restarted gateways took 39 s to serve, and a new coordinator 19 s to begin, while everything was healthy.
Both were reading the bank's copy of the ledger. Copies were named `ledger/<sequence>/<digest>`, and training adds five a second. S3 has no folders, but
SeaweedFS does: it keeps an emptied one for about two minutes, and a listing walks them all. Ten objects among 243 entries took 1.4 s on an idle store.
The same slow listing made `status` give up on the copy, and believe an old ledger. Whatever comes and goes quickly is now a `Series`, flat in one folder.

## An object that was listed after its deletion

The conformance test once failed on a very busy machine, because objects were listed after they had been deleted. Twelve more runs passed.

We first suspected the server's folders: from its source, it can list an emptied folder as a key, and it removes empty folders in the background. Twelve writers
then put, listed and deleted four objects in a loop for 400 s, some resting long enough for that clean-up to run. In 800 rounds every listing was right.
With one server frozen for 12 s in every 20, four deleted objects came back in about 160 rounds, and those that we read had their bytes. So the listing was true.
Our client gives up on a silent server after 10 s and repeats the put on another. The first server still holds the request, and stores it when it wakes, after our delete.
Then the test failed again, and named `chain/head`, which is the first object that it puts after it has killed the leading master. That put waits 18 s for the election.
In four runs of four we deleted the object at once, and it came back 3 to 4 s later. The test had passed whenever its last listing fell outside those seconds.

No S3 client can call a request back, so we checked what it could harm.

| what is listed | if an old object comes back | if the listing is out of date |
|---|---|---|
| a member's signatures | It is below the highest, so it changes nothing, and the next pruning takes it. | **Mended.** Each version had a folder, and a walk could miss a pruned version and its successor both. They are now one flat series. |
| the bank's copies of the ledger, and members' notes of label draws | The newest wins. | **Mended.** If all that was listed was swept before it was read, there seemed to be no copy. A loss now leads to a new listing. |
| heads of the hash chain | The highest wins. | Only names are read, from one flat listing. |
| checkpoints, tables and sealed files | It takes space until the next sweep, which covers every ended run. | They are loaded by digest, and never found by listing. |
| the log of updates, and the overlay | It is below a mark or a newer pack, and the next tidying takes it. [One reader was mended](bugs/V27-a-late-put-in-the-overlay.md). | A miss is followed by another look. |
| the decision log | A small file is also in a [joined one](bugs/S3-small-files-filled-the-etcd.md), so it is read once, and deleted again. | A file that is missed shows as a gap, never as a whole log. |

One demand on the store remains: it must list an object once it has acknowledged it, as Amazon's does. `doctor` now tests that. The conformance test keeps its
assertions, and sends an object of another name through the election first.
