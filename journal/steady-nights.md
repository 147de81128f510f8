# Steady nights

    python bench/heads.py steadiness DATA

## The problem

Every night shuffled the positions of the labelled rows. One new label moved every later position, so each night trained in another order, and by default trained new towers too.
Customers whose data had not changed got other actions, and the bank got a new view of each member's columns.

## What we did

A keyed hash of the customer now sets their place in each epoch, in training and in the refit, and new towers are trained on one night in thirty. Three smaller things had to follow:

- A large table's refit reads its first million labelled rows. A roster is in the order of a hash, so they are a fair sample, and nearly the same one each night. Evenly spaced positions were not.
- With `rich`, a refit went on from the last one's heads, so it changed them even on the same data. The heads that the towers trained through are now kept with the version, and every refit starts from them.
- The refit ends with [an exact logistic regression](monotone-heads.md), whose result does not depend on the order of the rows.

The table gives the percentage of customers who got another action under `refer`, on real clusters at ε = 1, after one in a thousand gained a label. Each cell has three seeds. The target for kept towers was 0.5%.

| | kept towers, before | **now** | new towers, before | **now** |
|---|---|---|---|---|
| `synth`, 100,000 × 200 | 2.69, 2.85, 1.09 | **0.02, 0.03, 0.01** | 9.6, 9.6, 8.5 | **5.9, 6.5, 5.1** |
| `synth`, 100,000 × 25 | | **0.05, 0.07, 0.03** | | **3.5, 3.6, 3.1** |
| Taiwan | 0.27, 0.43, 0.05 | **0.18, 0.00, 0.15** | 1.6, 3.3, 2.5 | **1.5, 1.9, 1.3** |
| Taiwan, with `rich` | | **0.14, 0.09, 0.16** | | **3.0, 3.2, 3.0** |
| Taiwan, one new label in a hundred | | **0.04, 0.05, 0.02** | | **2.0, 3.0, 1.8** |

We did not measure the order and the exact regression apart.

## A place, or a batch?

The prototype let the hash choose the step, so a customer stays in the same batch for good. But then steps differ in size, a small one can be empty, and a bank that picks IDs can make one huge.
We sort by the hash and cut the order into equal steps, so every bound on a step still holds. The price is that the cuts move as labels arrive.

We guessed that this was why new towers still change 5% of the actions, and tried the prototype's way in a scratch build, in one process, on `synth` with two seeds. It was no steadier: 6.3% and 6.1%, against 5.4% and 5.2%.
So training itself magnifies a small change, even with the batches fixed, and it is keeping the towers that makes nights steady.

`bench/heads.py` has since been deleted. Commit `4dc70e5` has it.
