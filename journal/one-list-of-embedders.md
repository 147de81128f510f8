# One list of embedders

## The problem

An embedder that is without its store speaks for its member only together with all the others, since one of them may have accepted an update. So a gateway must know which there are, even after the ledger is lost.

Release 4.0.0 kept that in three forms: addresses and stays in the ledger, an object for each stay in the bank's store, and an object for each address in the member's store. In both stores a leave was a *deletion*, which a restore undoes and an outage loses.
Each fix then guessed from one record whether to delete from another. A bold guess certified replaced rows (R22, R41, R50), and a careful one left a member missing for two hours (R23, R51).

## The options

| option | outcome |
|---|---|
| Trust a leave in the ledger, and delete from the copies | Tried for R23. It caused R41, since an object also stood in for a later process at its address. |
| An embedder waits for the *bank's* store before it takes updates | Not built. An outage of that store would stop a restarted member's updates, and R51 would remain. |
| One list, signed by the member, whose newest edition wins | Not built. Embedders that cannot reach each other would have to agree on which is newest. A signature adds little, since a lie in the list harms only that member, and the bank gives the answers anyway. |
| One set of stays with tombstones, merged by union | Chosen. No copy is compared with another, and none needs to be the newest. |

## The design

The type is `commit::presence::Stays`. Its copies are in the ledger, both stores, enlistments and pings. A ping has only a digest while both sides agree. Only embedders change it, by four rules:

1. Each process has a stay of its own, so an old leave says nothing of a later process.
2. It acknowledges nothing unless it has seen that stay in its member's store within 5 s.
3. A stay ends together with a cursor that covers what it acknowledged. So only an embedder that has just read the log ends another's: an earlier one's at its own address, or one whose address the bank has kept answering without for two hours.
4. One that may have been taken for dead begins a new stay.

The directory's addresses are now kept alike for trainers and embedders. `repair forget` just removes one, and the coordinator has no timer for it. A gateway no longer asks whether its connection to the ledger broke.

## The check

`commit/tests/stories/stays.rs` runs the shipped types through 2,000 seeded histories of 80 steps at three addresses. Any record is put back to any earlier copy, any copy arrives late, clocks go back, and processes crash, leave or are isolated.
Whoever has once known of a writer must want its word or its batches, whatever they merge afterwards. That holds, and it fails when any one of the four rules is left out. The model has one process at an address at a time, and stays within the bounds.

## Wrong guesses

- *An embedder needs a new stay only once it hears that its own has ended.* The tombstone may survive only in a copy that it has not seen. So it also takes one whenever it comes out of an hour's isolation.
- *A process may end every other stay at its address.* One that lingers would end its successor's. Stays are therefore ordered by their start. A clock that went back only leaves the earlier stay open.
- *Tombstones can be dropped in the order in which their stays began.* A long-lived embedder's leave would be the first to go. They are numbered as they end.
- *Open stays alone can decide who has a say.* While no coordinator is up, gateways let a new process at a listed address take submissions, and the bank's only lasting trace of it is that address. So a listed address has a say too.
  As before, a leave that the ledger missed or lost to a restore therefore needs `repair forget`, but that now takes effect at once.

## Cost, and what is left

A copy has at most 32 open stays and 64 tombstones, in under 16 KiB. One that is full vouches for nothing. Each embedder lists one folder and reads one object a second. Each gateway and coordinator does so for each member every 3 s.
What 4.0.0 left under `embedders/`, `peers/` and the ledger's `stays/` is not read: every embedder stops for the upgrade, and needs its store to start.

[R26](bugs/R26-an-embedder-that-both-records-forgot.md) needed one more copy, on the disks of the gateways and coordinators.
