# Restored ledgers

## Problem

An outside attack made a version go backwards. It backed the ledger up while one gateway was down, started that gateway, paused it, restored the backup, and rolled back.
The backup had the current record and lacked only that gateway's lease. So it agreed with the bank's copy of the record, the coordinator waited for nobody, and the paused gateway woke with a lease on the old version.

Looking for siblings found four more. The first two went wrong on a running cluster, in `serving/restores.rs`.

- A gateway compared the ledger with the bank's copy only after being away for a whole lease. One that had slept since a switch believed a backup of that switch, and served the old version.
- A backup gave a deposed leader its seat back, and it went on working without looking at the bank's copy again.
- Gateways saw an activation before the bank's store did, so the copy could lack the one write that mattered.
- With the bank's store old too, members remembered a version only if they had heard of its activation, and an embedder that started while its store was down remembered nothing.

## Options

Only the last was built.

| option | why not |
|---|---|
| Gateways also register in the bank's store | Roll-outs would always be prompt. But the two are usually backed up together, and then both lack the lease. |
| Every roll-out waits a lease | A minute for each rollback, and the restore can come at the end of the wait. |
| Notice the ledger's revision going back | A node that is paused from the backup to the restore sees it only rise. |
| Treat any silence of the ledger over 2 s as a possible restore | It rests on restores being slow, and a ledger that is always slow would never finish a roll-out. |
| **Trust the ledger only as far back as the connection to it** | Chosen. A restore replaces the servers' processes, so it cannot keep a connection open. |

The ledger's client says since when some server that answers has been connected. Everything else follows from that one moment.

- A coordinator activates nothing until a lease has passed since then. The record caps the lease, since a forgotten gateway's charter is unknown.
- A gateway whose lease covered that moment knows that no later version existed, and carries on without the store. Any other compares the ledger with the bank's copy.
- A switch has one more write, `decided`, which reaches the bank's store before the activation reaches the ledger.
- A leader that finds that it has written over a new connection compares again before it acts.

Members now store the hash chain, with the version's number in it, before they sign.

## What it costs

A restart looks just like a restore. So a roll-out within 64 s of a restart of the ledger, or of the coordinator that leads, waits for the rest of that time. A standby that takes over has its own old connection, and does not wait.
Nor does a new consortium. If the ledger restarts in the few milliseconds between `decided` and the activation, gateways refuse for those 64 s. An embedder that starts while its member's store is down is absent until the store is back.

## The simulator

    tribunal-lab simulate --protocol restores
    tribunal-lab simulate --protocol restores --flaw forgotten-lease     # the old coordinator; must fail

It restores backups of any age, also from histories that were given up, and reuses their revisions.

With 5,000 schedules and 47,989 restores, no promise was broken.

| planted bug | first seed on which a version went backwards |
|---|---|
| `forgotten-lease`: the coordinator believes the ledger's list of leases, as it used to | 535 |
| `forgotten-switch`: a gateway asks the store only after a lease away, as it used to | 103 |
| `uncopied-decision`: no `decided` before the activation, as it used to be | 1,506 |

Its first failures were its own: the stand-in gateway went on writing to a ledger that it refused, which a real one does not, and so held up the roll-out.
It did not find the deposed leader when that was planted, so only the process test covers that.

## Writes that only the gateways saw

Seed 73,599 restored the ledger twice. The second restore took back a repair which the gateways had read, and which no coordinator had yet copied to the bank's store. The ledger then agreed with the copy, so there was
nothing to repair, but the gateways refused any record below the number that they had seen. They would have done so until the next run. One restore is enough for that, if the store was away for the ledger's last write.
The simulator had hidden this, because its coordinators write the record whenever they take the lead, and real ones did not.

| option | why not, or why |
|---|---|
| `restore-ledger` writes the store first. | It mends the seed, and not the case with one restore. |
| Every new leader writes the record. | Any failover would make every backup stale, and turn a harmless restore into an outage. |
| **A gateway takes an older record if the bank's store has none newer.** | Chosen. It is what a restarted gateway would do. |

A gateway still believes no record below a switch to which it has yielded, since its yield could count for another switch of that number. So a new leader does write the record once if a version is announced.

## What is left

A proxy that keeps its clients' connections open hides a restore, and two ledgers that run at once are not covered.

A leader's writes were once fenced by revisions alone, which a restored ledger gives out again. They now depend on the bytes too, for the record ([V13](bugs/V13-a-deposed-leader-on-a-restored-ledger.md))
and for the deletion of an expired lease ([R12](bugs/R12-a-renewed-lease-was-deleted.md)). So a coordinator that is frozen or cut off need not be stopped before a restore.
