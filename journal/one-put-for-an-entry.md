# One put for an entry

## The problem

After [replies were made ahead](replies-and-entries.md), a changed row still took 0.9 to 1.4 s at p99 to be reported as served, against a target of 1 s. At the bank an entry waited for a put, a listing of the claims and each gateway's get, one after another.

The feed is 25 submissions a second of 200 rows, for 40 s, from five members to either embedder in turn, on 1.5 million customers. A call to the store takes 10 to 140 ms, and one in a hundred 0.5 to 2 s. Builds had no link-time optimisation, and **the machine was never quiet**: its 32 cores had the load shown.

## Where the time goes

Milliseconds at p50 and p99, from the leader's and the gateways' debug logs, at a load of 30 to 45. Each column is one run of one build, with parts switched off.

| | before | one put | from memory | both | the least |
|---|---|---|---|---|---|
| waiting for the entry before | 61, 228 | 33, 147 | 57, 217 | 32, 150 | 0 |
| judging | 9, 27 | 4, 18 | 6, 18 | 4, 17 | 4 |
| storing | 107, 266 | 50, 154 | 93, 247 | 46, 142 | 37, 140 |
| announcing | 5, 14 | 3, 11 | 3, 6 | 3, 10 | 3 |
| until the gateways have it, and it is declared | 101, 530 | 126, 1,742 | 9, 17 | 12, 25 | 6 |
| until a ping tells the member | 39, 70 | 34, 292 | 37, 67 | 28, 123 | 1 |
| the same for the bank, which waits for two others' disks | 71, 160 | 67, 172 | 67, 154 | 56, 158 | 3 |
| **from the acknowledgement until served** | **345, 852** | 280, 1,853 | 228, 449 | **154, 390** | about 50, 160 |

The least is one put, the work that was measured, and a round trip for each message. So the median is three times its limit, and about 15 ms of it is computing. The rest is waiting: for the store (half) and for the next ping.
One put alone gained little, since the gateways' gets then fell behind the entries. That run's p99 is one get whose repeat was slow too.

The slowest rows of a switch come while the next version catches up. An entry with 35,000 rows of backlog takes 140 to 250 ms to judge, and a fresh row waits for two of those. The pause for the switch itself is about 0.25 s.

## What changed

**Gateways get the entry from memory.** The leader sends it to the bank's embedders while it puts it, and a gateway asks one of them once the ledger has announced it. The digests must lead to that head, and anything else is read from the store. Both connections exist already, so no port is opened.

**The listing is skipped under a lease and the seat.** [`claim.rs`](../crates/commit/src/claim.rs) has the rule. A busy leader lists three times a second, beside a put. It claims when it begins to lead, since a claim now takes a wait of 0.64 s, so **updates resume that much later after a takeover**.

**Floors are cleared with the quickest of the bank's embedders.** Before, it was the one at the asker's place in the directory. In one run, every other member's rows took 430 ms in place of 150 from start to end, while the bank's did not, as happens if that embedder is not the writer and must list its log. It did not recur in the runs since. Some of the earlier misses that were put down to the switch may have been this.

A member's disk also takes the floor every 25 ms in place of 100, which was not timed alone.

## The options

| option | outcome |
|---|---|
| A lease alone | Built first, and wrong. A paused virtual machine's clock stops, and the deposed leader would keep the facts of an entry that was never chosen. |
| The seat alone | It needs no clock and no wait. But a ledger that goes back unnoticed, or two that are live, would give a revision two meanings, which the store alone prevented before. |
| **Both** | Chosen. The model checks each with the other broken, and that none of seven steps can be left out. It has no restores of the store. |
| Several puts under way | It lost on paper. It gains about 20 ms, and a vote would no longer show that the one before it was chosen, on which recovery rests. |
| The bank's follower | Not built. It would gain about 65 ms at the median and 250 at p99, and hide a slow store. But receipts, `check`, backups and every successor would have to know that an entry may be served and not yet stored. |
| Gateways call the leader | It needs a port and an address that operators have not given. |
| The entry in the ledger | etcd would keep customers' embeddings in its history, and takes 1.5 MB at most. |
| A ping as soon as something is declared | It would gain 25 to 50 ms. Pings are promised to come at a steady rate. |

## The figures

Seconds until served, p50 and p99. The member's half changed meanwhile, as [its own entry](one-writer.md) tells.

| build | load | steady | through a switch |
|---|---|---|---|
| before | 42 | 0.63, **1.20** | |
| the lease and the memory | 35 to 70 | 0.43, 0.82 | 0.66, **1.22** |
| and the quickest embedder | 45 to 70 | 0.42, 0.85 | 0.46, **1.03**; 0.43, 0.95 |
| and a quicker member, with a call that it has since put back | 65 to 130 | 0.30, 0.54; 0.33, 0.60 | 0.34, 0.91; 0.32, 0.70 |
| the final rule, beside a second trial | 100 to 176 | 0.57, **1.14**; 0.39, 0.73; 0.54, **1.07** | 0.60, **2.42**; 0.66, **1.66**; 0.45, **1.39** |

In the last row judging took two to five times as long as above, so it mostly measures the machine.

On real servers, three processes of each shared that machine with all five members' nodes.

| store | load | steady | through a switch | an entry's put, p50 |
|---|---|---|---|---|
| SeaweedFS 4.48, on disk | 60 to 175 | 0.35, 0.65 | | 43 ms |
| the same, the final rule | 105 to 145 | 0.50, **1.55** | 0.17, 0.69 | 67 ms |
| Garage 2.2, on disk | 60 | 1.15, **3.06** | | 268 ms |
| Garage 2.2, in memory | 60 to 175 | 0.44, **1.15** | | 108 ms |
| the same, the final rule | 105 to 170 | 1.42, **6.21** | 2.31, **7.15** | 267 ms |

**No run on Garage met the target.** Before 2.6 an entry is a multipart upload and a read, which is four calls in a row. Only a follower would take those off the path, or a Garage that needs neither.

## After a day on Garage

Garage walks the names that were deleted in the last day, beyond the folder that is listed. [S40](bugs/6-S40-garage-walks-deleted-names.md) was mended at the members, and not at the bank, where `overlay/claims` came just before the entries.
With 100,000 deleted entries planted, that listing took 157 ms, and one that sorts after them 30 ms. A busy day deletes 300,000 to 600,000. The feed then took 1.38 s and 3.94 s, at a load of 120.

The claims are now in `writer/claims`, and the standby and the receipts list the entries from the number that they need. The feed was not run again with planted names. Tidying, a takeover and a gateway's start still walk them, and so does any listing of an earlier folder.
Deletes now go four at a time, since one at a time would barely keep up with 14 entries a second.
