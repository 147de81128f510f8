# Stalling, and the evidence against a member

## The attack
A certificate says that one member's *inputs* cannot change a prediction. It says nothing of that member's *timing*. We froze the telecom's trainers on a
cluster with 6,000 customers, ordered a refresh, changed a fifth of the rows in three other members' files, and woke the trainers. Of 3,958 certified
predictions, 111 flipped, and 11 of those were certified again the other way. Without the stall none would have changed.

A run already pinned each table in the ledger, and a trainer already held its file open while it read. But no member was asked to read until *every* member had
answered a ping and a `Begin`, and any member's failure cancelled the others' reading.

| option | why not, or why |
|---|---|
| Hold the files open from the start | It survives neither a restart nor an export that overwrites its file in place. |
| Store a stamp of each file, and halt if it has changed | It is safe, but a staller can then halt the run under an honest member's name. Standbys with their own copies have other stamps. |
| Copy the files, or the sorted rows, to the store | It doubles what a night writes. |
| Leave the staller out of a term that only ingests | The staller is known only after some patience, and can use that again and again. |
| **Take each member through its ingest apart** | Chosen. It needs no new object, and costs nothing when nobody stalls. |

Now no risk changes by a bit, although the test also kills two members' trainers and both coordinators during the stall, and wipes their disks.

Two things were harder than we guessed. The note of the noisy labels rode on `Ingest`, but it may be written only once all the members' old notes have been heard,
so it became a call of its own. And a member can still end a term, by seeming cut off from the leader until a standby takes over. So a trainer's reading belongs to the run, and a later term joins it.

What is left: a trainer that dies during its own reading reads the file as it then is, and so does a coordinator that takes over. No other member can cause the first.
And a member can still choose between this run's version and the older one, by halting the run. That is a veto, and is recorded.

## Deadlines
The times in the ledger are by wall clocks, which our tests move by years. A timer in the leader would start again at each failover, which a member can provoke. So the leader adds
to a sum in the ledger, once a minute. The blame goes to the member that was waited for longest, since a staller could otherwise relent at the last moment and leave an honest member to miss the deadline.

At first the leader asked whom it was waiting for only at that moment, and knew nothing of the waits within a step. A member that delayed each step by half a second
then missed the deadline under the bank's name. The leader now looks ten times a second, and steps count. A halt for changed embeddings was also listed as the bank's veto, and is now the liar's.

## The evidence
`review tally` read the gateways' counters, which a restart set to zero. We first meant to count in the decision log, as `monitor` does. But an hour at peak is 108 million rows,
the log has no dissents, and it knows nothing of runs or quotas, so a second mechanism was needed in any case. Instead each coordinator and gateway stores its own counters for the day, as one small object.
That adds nothing to the path of an answer. The price is that a killed node loses up to two seconds of counts.

A failed gate cannot be laid at a member's door with certainty, so it is not counted as a veto. The bank's copy of the page says whose value fell most.
