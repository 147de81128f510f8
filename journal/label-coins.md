# A coin never meets two labels

## Problem

A noisy label is the true label, flipped by a coin. The coins used to be a keyed hash of the bank's secret, the number of draws and the customer's ID,
so that a lost draw could be made again. We knew that the same coin on a changed label shows the change, and halted when the ledger's digest of the draw no longer matched.
But a bank that restores both its ledger and its store has forgotten that digest. Customers who were first labelled after the backup then met their old coins again.

`training::labels` plays this on a real cluster. 3,000 newcomers are labelled 0 and trained on, 600 of them default, the bank follows its own recovery
instructions, and the telecom accuses everyone whose noisy label has changed, as read from its gradients.

| coins | defaulters accused | others accused |
|---|---|---|
| derived from the secret | 100% | 0% |
| random | 62% | 39% |
| what two independent draws at ε = 1 allow | 61% | 39% |

## The coins

| option | verdict |
|---|---|
| Mix the label into the hash. | No coin meets two labels, and a lost draw comes back. But an unchanged label always gives the same noisy label, so every change that a member sees is a real one. |
| Mix in the run's number, or the time. | Run numbers go back with the ledger, and clocks go back too. |
| Draw a random key and store it with the draw. | An old backup holds the key, and the attack works as before. |
| Draw a random key for each attempt at a run, and keep only the noisy labels. | We built this first. A run that failed between storing its draw and pinning it left another copy on every retry, twice a second, at 1.3 GB each for 40 million customers. |
| **Derive each run's coins from a random key that only the leader's memory holds, and keep only the noisy labels.** | No backup can toss a coin again, and retries store the same object. |

The draw is stored, then pinned by a fenced write that is copied to the store, and only then used. So a coordinator that crashes or is deposed in between has shown
nobody anything, and a run that is cancelled later leaves its draw in force. The price is that a lost draw is gone. Drawing again spends privacy, and a backup may
still turn up, so the run halts until an operator says `redraw-labels`. A draw that gains no customer keeps its place in the store, so that older backups still hold it.

A seeded trial must repeat its digests, and keeps derived coins. A setting for that could be left on in production. Instead the coordinator checks whether its own secret is the one
that the charter's public seed gives, in which case there is nothing left to protect.

## The count

Random coins turn an exact leak into a second draw, which must be counted, and a bank with old backups does not know that there was a first.

| where the count could survive | verdict |
|---|---|
| The operator adds it by hand. | This was the rule. It is all that is left if every store is old. |
| The manifests that members have signed. | A cancelled or rejected run sends gradients and signs nothing. |
| The members' heads of the hash chain. | Gradients come before the first commit, and the recovery deletes those heads. |
| **A note that each member stores before it is sent any gradient.** | It covers every run that could have shown anything. |

The note carries a tag that only the bank can make, so one member's word is enough and none can inflate the count. A note changes only when the draw does, so going back
to a backup that lost no noisy label costs nothing. The count is for the worst-placed customer: one more draw is charged to everyone, though only the newcomers had one.

At first `export labels` left no note, so a draw that was exported, forgotten and made again was counted once. An export now opens a term with every member, and they store the note before the file is handed out.
We could not ask that of the first export, because a member that grades has nothing to start its trainer with until it has those labels. So the rule begins with the first training.
