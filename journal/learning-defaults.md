# Learning defaults that need no tuning

One set of defaults must suit 10,000 to 40 million rows, 5 to 600 inputs a member, and noisy or true labels. The usual cure for
overfitting, stopping early on a shared score, would let one member move panels that it is not on.

## What we chose
AdamW, with a rate that falls in a line to zero. About 1,000 steps of 256 to 16,384 rows, and 1 to 6 epochs (40 million rows: one epoch
of 2,442 steps). Two pulls towards zero, both scaled to the weight of evidence, and both confined to one tower (`rates.rs`):

- **Decay**, as a Gaussian prior. It grows with a tower's inputs and with label noise, and fades with rows.
- **Selection**, a group lasso on each input's weights into each tower. An input that tells nothing ends with no weight.

## How we measured
In one process, with a scratch harness over the `data` and `model` crates, on up to 100,000 held-out rows, one training seed. Each cell is the served
risk's AUC and the share certified at 80% approvals. So as not to fit our own generator, we added two scratch worlds: *sparse* (ten
columns a member matter, through steps, waves and products) and *mixed* (every column is a noisy blend of ten factors).

| rows × features | plain Adam | with decay | **and selection** | pooled LightGBM, true labels |
|---|---|---|---|---|
| `synth`, 400,000 × 200 | .808, 61% | .808, 61% | **.807, 62%** | .821 |
| the same, ε = 1 | .798, 57% | .799, 59% | **.801, 63%** | .821 |
| `synth`, 10,000 × 200, ε = 1 | .759, 52% | .769, 61% | **.770, 65%** | .791 |
| `synth`, 20,000 × 2,000 | .736, 27% | .778, 52% | **.800, 66%** | .805 |
| the same, ε = 1 | .748, 38% | .778, 60% | **.780, 68%** | .805 |
| sparse, 20,000 × 2,000 | .705, 22% | .726, 45% | **.767, 68%** | .775 |
| mixed, 20,000 × 2,000, ε = 1 | .746, 38% | .757, 62% | **.753, 65%** | .785 |

Over ten equal groups by risk, the served risk is off by .007 to .021 on average. Plain Adam was off by up to .060.

## Against the targets, privacy off
These figures, like those above, are from before `leeway` and a stronger prior. [frontier.md](frontier.md) has the later ones.

| data | served AUC | bench | LightGBM | certified | of approvals | of declines |
|---|---|---|---|---|---|---|
| `synth`, 400,000 × 200, seed 0 | .8070 | .8228 | .8211 | 62.4% | 69% | 36% |
| seed 1 | .8059 | .8216 | .8208 | 62.3% | 69% | 36% |
| seed 2 | .8050 | .8192 | .8173 | 62.7% | 69% | 36% |
| mixed, 400,000 × 200 | .7897 | .8006 | .7946 | 64.5% | 72% | 36% |
| sparse, 400,000 × 200 | .8034 | .8157 | .8114 | 64.2% | 72% | 35% |
| Taiwan, mean of four 75/25 folds | .755 | .780 | .782 | 81% | 84% | 68% |

Taiwan's folds range from .737 to .774, and from 79% to 83%. On `synth` the gap to LightGBM is .012 to .0149 against a target of .015, so
**another seed may miss it**. The bench beats LightGBM; the gap is the clamp's. If each panel's score were a sum over its members, floor and
ceiling would both equal the sum of the middle three members' scores, and the bench would have no say. We are near that case: ten times
the rows (100 features) raised the bench by .003 and the served risk by .001. We measured up to 4 million rows, not 40.

## What did not help, and wrong guesses
- At 400,000 rows, each of these moved AUC by about .001 or less: 3 or 10 epochs, steps of 1,000 or 4,096 rows, tower rates from .002 to .015,
  16 hidden units, heads of 64, a smoothed ReLU, a longer refit. Weaker selection gains .0003 and certifies a point less.
- At 4 million rows, 245 steps lost .001 against 1,000, and 1,953 gained .0001. Hence about 1,000 round trips.
- We expected the refit to win back much of what label noise costs. At ε = 1 it gained .003 or less, since the towers hold what was
  learned. It does mend the calibration a little (.013 to .010).
- A faster output bias made no difference on `synth`, even at 1% or 40% defaults, so we took it out. A test with useless features then predicted 15%
  where half defaulted: a short run cannot move the bias far enough. It is back.
- With 2,000 rows at ε = 1 the pulls are too strong (AUC .66; about .71 without them). `train` warns below about 110,000 rows at that ε.
