# Telling absent, damaged and unmounted apart

**The problem.** Five bugs came from one answer standing for another: [a bare mount point for the store](bugs/6-W1-a-trainer-on-an-empty-store.md), [again in a backup](bugs/6-B5-a-backup-of-a-bare-mount-point.md) and [at a worker](bugs/6-W6-a-worker-had-sound-shards-deleted.md), [damage for a change](bugs/6-B3-a-damaged-file-over-a-sound-one.md), and [damage for absence](bugs/6-E9-a-damaged-mark.md).
Only the chosen options were built. The others were ruled out by reasoning.

## Which store is this?

| option | why not, or why |
|---|---|
| A file of identity, without which a folder is unreachable | A store that is really lost has lost that file too. It would need an operator before any node could use it, where today a run and the journals refill it. Older stores have no such file, and whoever makes one may be on the bare mount point. |
| Each node's disk remembers the highest version | It shows that the store lacks something, but not whether the store is lost or away. The disk may also be new. |
| **The signed versions, compared among the member's nodes** | Chosen. Every release has kept the highest, backups carry it, and no node writes one of its own accord. A lost store looks the same from every node, and a failed mount does not. |

It says nothing before the first version, nor if every node of a member has lost the mount.

## Which copy is sound?

| option | why not, or why |
|---|---|
| A typed name for every object, and a checksum in every note | It is the cleanest, but changes every stored format, and old objects would still need the rules below. |
| The first bytes that a backup saw win | If those were damaged and the store has since been mended, it does the very harm that it should prevent. It is used only as a last resort, for two kinds that cannot be checked. |
| Any name with a digest must match its bytes | Shards, packs, views and several notes are named by another digest, so sound stores would fail. |
| **Rank each copy by what can be proved of it** | Chosen. Bytes that match their name are proven, whatever their kind, so a kind that nobody has listed is still protected once one sound copy exists. The list of kinds only adds damage that has no sound copy beside it. |

A note whose damage leaves it whole JSON is still believed, unless it is named by its digest.
