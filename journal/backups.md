# Backing up a store that keeps tidying itself

**The problem.** Nodes replace objects by others all the time: batches by packs, tables by patches, small files of decisions by joined ones. One pass of `rsync` can miss both the old object and the new.
The runbook had a recipe that copied seven folders again in a fixed order, each added after a bug such as [U27](bugs/U27-a-backup-that-a-sweep-overtook.md), and every new format would have needed a new recipe.
In the other direction, tidying deleted what a restore had just brought ([R58](bugs/R58-a-leader-tidied-a-backup-away.md)).

| option | why not, or why |
|---|---|
| The recipe, in code | The command must know every format's order of replacement. It does nothing for R58. |
| List until two listings agree | A serving store gains an object every few milliseconds, so that never ends. |
| The store's own snapshots or versions | Folders have none, and S3's are for one object at a time. |
| **A hold, which stops deletion** | Chosen. It is one rule in `Store::delete`, and neither command knows what an object is. |

Only the hold was built. The others were ruled out by reasoning.

**What a deletion does under a hold.** It could wait, but a trainer deletes old heads of the chain while it holds a lock that a run needs, so a backup would pause training. It could fail, with the same effect.
It could be put off, but then it would delete what a restore had brought, only later. So it is dropped. That leaves the store as a restore of an older backup over it would, which every reader already allows for.

**Listings are not instants.** With nothing deleted, a listing has all that was there when it began. It can also have a newer object without a slightly older one that this refers to. So the backup lists twice, and
takes from the second listing whatever is no newer than the newest of the first, by the store's own dates. A wrong date can only add or omit objects that were written after the backup began.

**A holder that dies** must not stop tidying for ever, and no rule may compare two machines' clocks. So the holder renames its object every 10 s, and a node that has seen one name for 300 s deletes it.
A holder that finds its object gone fails, and does not call its copy sound.

**Snapshots.** A second backup into the same folder could mirror the store, but would then destroy itself on the day that the store is emptied by mistake. It could be a plain union, but a restore would then bring back every retired bundle,
and the heads of a chain that the members had agreed to forget. So the folder keeps everything, and each backup ends by writing its own list of names and digests.

**Cost.** One listing of `holds/` for each deletion in a folder, and at most one a second in a bucket.
