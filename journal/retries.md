# What a member can get by asking again

A term can fail at any moment, and the next one repeats its work. That is our only recovery path, and a member can take it at will.
It could then send something else each time, and watch what the bank did.

## True labels from a digest

**Problem.** Members seal and sign a version's contents, which held the digest of the heads. The heads are refitted to true labels. We had written that
a member could tell from it "whether some true label differed, but not whose". That was wrong, since the member chooses part of the refit's input. An attacker who read the code
got 22 of 24 chosen customers' labels in 142 s.

To reproduce it, we changed one customer's embedding by one level in the last step of a refit of 600,000 rows, where the learning rate is nearly zero. That read nothing: the digest
moved for all 24. Comparing the heads byte by byte showed why. About 45 bytes moved for a defaulter and 20 for a customer who had repaid, and a digest shows only whether that count is zero.
So the member first sends small values for everyone else, which get a large weight, and the lowest value for its victims. About 38 bytes then moved for a defaulter, and 0 or 1 for the others.
That is [`Probe`](../tools/lab/src/privacy/digests.rs). On a cluster at commit 74d337d, it read all 24 labels in five minutes, with three terms for each.

| option | why not, or why |
|---|---|
| Leave the heads out of what members sign. | A receipt would no longer prove which heads were due. |
| Put a salt in the heads' file. | The file and `model_digest` would differ between two equal runs, and our fault tests rest on those. |
| Derive the nonce from the bank's secret and the run's number. | A bank that goes back to old backups uses a number twice. |
| Pin each reply, and change nothing else. | The member could still ask one question in each run. |
| **A commitment with a random nonce for each run, and pins** | The ledger and receipts hold the opening. Members see a value that is new in every run, and fixed within one. |

The pins matter even with the commitment. A second candidate would take a second version number, and would meet the gates a second time.

We went through every field that the bank sends. The alerts pass through the heads, and their salts derive from the bank's secret and the contents, which now include the commitment.
The hash chain holds commits, which depend only on noisy labels, and publications, which include the nonce. Pings and `Retire` name only runs and versions that members have already seen.

## Space and work

| a member that | made the bank | and now |
|---|---|---|
| sealed under a new salt, and failed `Sign` | keep another copy of its embeddings in each term (the attacker saw 215 MB in 30 s) | halts the run under its name, before anything is stored |
| only failed `Sign` | keep another report in each term | gets nothing more stored |
| sent other embeddings for steps that were never committed | keep other checkpoints of the heads | halts the run, since each group's transcript is compared with earlier terms' |
| failed every term at its end | refit and seal twice a second, or as fast as it could | waits up to nine times as long as the wasted term took |

We chose not to delete a failed term's files. A deposed leader's delete can land after its successor has saved the same name again.
Nor does a run halt after some number of failed terms, because an honest member's store can be down for an hour.

## Time

A step that took 0.9 s was never a pause, so a member could slow training about 180 times while `status` said `running`. A fixed limit on a step would name everyone on a busy machine, and any member far away.
So only time in which a step waits for one member *alone* counts, less what the others and that member's own pings suggest is fair. A member that delays its pings too looks like
one on a long line, and nothing can tell the two apart. The allowance for the line therefore stops at 400 ms, where a late ping becomes a pause. [Quotas](../docs/quotas.md) has the limits.
