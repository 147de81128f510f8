# Going back to a validated model

## Problem

Refreshes count towards `keep_versions`, so last month's model was gone after three nights. A rollback also brings back its version's rows.

## Choices

These are reasons, not measurements. A refresh could already seal today's tables under other weights, since that is how a candidate that was set aside is adopted. So `--weights-of` only had to keep the weights.

| where they are kept | verdict |
|---|---|
| Keep each training's whole version. | It holds customers' embeddings, so an erasure would take up to a year to leave the stores. |
| List the trainings in the ledger's record, and have the bank tell members what to keep. | Heads change with each nightly refit, so it needs an entry for every version. A restored ledger would have members delete weights. |
| **Each party keeps its own, by one rule.** | The bank files a few kilobytes for each version. A member copies the towers and bins that it has signed. Both happen after a run, and no run waits for them. |

A member cannot tell a training that it signed from one that was served, so it keeps 16 where the bank keeps 12.

The bank also files what the weights have not learned from: the highest held-out lot, and the first held-out month. Without those, the report of a charter that now holds out more would measure the old towers on their own training rows.

The alerts treat the returning towers as new ones, since every view moves at once. The schedule does not, so the next training comes when it would have.
If a draw was found to be reversed after those weights were served, they are suspect again, and no night fits heads to them.

The terms that give the weights their shape are compared when the run is ordered. Another `privacy.disclosure` used to fail only as the heads were read, with the name and shape of a tensor.

## What it costs

The bank sees today's rows under towers that it has already had, and so learns more of them than from the served towers alone. It could already ask for that within `explain_days`. `disclosure` counts each such seal.
