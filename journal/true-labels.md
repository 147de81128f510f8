# The bank's towers on true labels

In the split training every tower learns from the noisy labels, since each gradient that a member gets depends on the bank's towers. At ε = 1 a noisy label is worth about a twelfth of a true one, which the bank has.

## What we chose
Once the other members' towers are frozen and their embeddings pinned, the bank's trainer trains its own afresh on the refit's rows and their true labels (`model/lesson.rs`). Each tower meets only the frozen values of its own panel.
Nothing goes to another member, and a later term simply repeats it, to the same bits.

It is skipped where it has nothing to teach: with label privacy off, and once all the noisy labels are worth more than the refit's million true ones, which at ε = 1 is from about 13 million. It is skipped under `rich`, whose values mean something only to the heads that they trained through.

## What it gained under the panels
`bench/layers.py` on running clusters at ε = 1, as means of three folds. Each cell gives release 4.0.0, and then this one. *Partly shared* is as in [anchored-layer.md](anchored-layer.md).

| | AUC | certified at 80% approvals | profit | with a liar |
|---|---|---|---|---|
| `synth`, 200,000 × 200 | .7863, .7897 | 63.3%, 63.1% | 94.5, 95.4 | 88.2, 89.1 |
| the same, partly shared | .7376, .7421 | 54.3%, 54.4% | 93.2, 93.9 | 86.7, 88.0 |
| Taiwan | .7501, .7529 | 75.1%, 76.1% | 94.7, 95.3 | 91.6, 92.0 |
| the same, partly shared | .7326, .7362 | 61.5%, 60.8% | 95.5, 96.0 | 88.1, 88.5 |

## What members could learn from it
The digests of the bank's towers and of its seal are in the manifest. Unblinded, they would change just when a true label did, which is the leak in [retries.md](retries.md). So the towers are salted with the run's nonce, and the seal's salts follow from the manifest's contents.

- `training/retries.rs` compares all that a member seals and signs, across runs with and without changed labels, and repeats the attack on digests. Both run under each layer.
- A member that listens to its gradients guessed coin-toss labels 73.0% of the time under the panels and 73.1% under the anchored layer on `synth` (3,002 guesses), and 72.6% and 72.3% on Taiwan (2,244). The bound is 73.1%.
