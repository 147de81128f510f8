# Monotone heads

## The problem

A trial on real tables found three faults in the refit. Applicants who were declined for a small loan were approved for a large one. On 1,000 rows every risk was nearly the base rate.
And on such tables the loan's true terms ranked applicants worse than a constant did.

We reproduced the last two. The towers were not to blame, since the flat risks still ranked well. The prior that keeps a head's 200 weights from learning noise also kept it from learning
anything in a hundred short steps. The fields kept their random first weights, which we take to be why they did harm.

## What we chose

**Signs.** Each unit keeps the sign of its weight to the output, and its weights from rising inputs must have the same one. About half of the units are then convex and half concave. A weight with the wrong sign is
set to zero after each step. Nothing changes in how a head is stored or scored, and the property is exact in floating point, because rounding never puts two numbers out of order. That leaves the sigmoid, which a test tries on every
32-bit number. Loading the heads checks the signs, so a charter cannot claim `risk_rises_with` over heads that were fitted without it.

**Two stages.** The network learns as before, with the fields' weights starting at zero. Then a logistic regression, solved exactly, weighs the network's output and adds a straight line in the inputs. On a large table it
changes almost nothing, and on a small one it does nearly all the work. The head's last unit never bends, and carries the line.

We did not build the reverse, a line first and the network on what is left. A monotone network can only add to a slope, so it could never flatten the line where the data is flat.

## The second stage's prior

These are the bench's calibration slopes on customers whom training never saw, as means over 4 to 12 samples, from a scratch harness that runs the production code in one process. 1 is right, and more is too flat.

| the prior on the line | Taiwan, 1,000 | the same, ε = 1 | German credit, 700, ε = 1 | `synth`, 1,000 × 100 |
|---|---|---|---|---|
| no second stage | 5.5 | 12.6 | 258 | 7.3 |
| a deviation of 1.5 on each weight | 0.91 | 1.26 | 4.0 | 0.77 |
| of 1.1 | 0.93 | 1.44 | 5.9 | 0.85 |
| of 0.2 on the effect of one deviation of the input | 0.92 | 1.01 | 1.19 | 0.72 |
| **of 0.13, with a tighter one on the network's factor** | **0.97** | **1.10** | **1.44** | **0.86** |

We first put the prior on the weights. That fails under label noise, because the towers' values shrink and need large weights. A prior on the effect does not care how large the values are.
Some shrinking is wanted in any case, since the towers have already seen the rows that the refit learns from.

    python bench/heads.py calibration DATA --labels 1000 --label-epsilon off --seeds 6

On real clusters, with Taiwan, the slopes were 0.91, 0.94, 0.99, 0.84, 0.92 and 0.85 on 1,000 labels, and 0.95, 0.99, 0.98, 0.89, 0.98 and 0.92 on 5,000. The target was 0.8 to 1.25.
In one process, 2 of 80 samples of 1,000 fell outside it, at 0.78 and 1.28.

**Where it falls short.** Towers with many columns overfit a small table, and the refit cannot see that. On 5,000 rows of `synth` with 100 features and no label noise the slope is 0.78, where it was 1.15.

## What the terms cost

This is the served AUC with the true terms, less the AUC with the median loan for everyone, with label privacy off. It gives the mean over the samples, and the worst.

| | before | now |
|---|---|---|
| Taiwan, 1,000 rows, terms that are pure noise | −.013, −.060 | −.001, −.003 |
| German credit, 700 rows, judged on the other 300 | −.048, −.120 | +.015, −.022 |
| `synth`, 1,000 rows | −.050, −.068 | +.022, +.021 |

At ε = 1, German credit gives +.015 on average, but single samples range from −.05 to +.13. So few noisy labels leave the served risk nearly constant, and `train` warns that they are too few.

## Large tables lose nothing that matters

In one process, with two to four seeds. Each cell has the served AUC and the share that is certified at 80% approvals.

| | before | now | before, ε = 1 | now |
|---|---|---|---|---|
| Taiwan | .7553, 79.8% | .7553, 79.9% | .7496, 76.4% | .7493, 76.0% |
| `synth`, 100,000 × 25 | .7664, 59.3% | .7666, 59.3% | .7599, 58.9% | .7599, 59.0% |
| `synth`, 100,000 × 200 | .8046, 63.6% | .8043, 63.7% | .7844, 64.0% | .7844, 63.9% |

At the charter's cut-off, the certified share on `synth` was 0.3 to 1.0 points lower in those runs. On a real cluster with 400,000 × 200 it was 1.1 points higher, and the AUC was .8002 against .8010.
There `bench/offers.py` gave `offer` a profit of 97.6 with all honest, 94.5 with a liar that sells to 5%, and 90.1 with one that sells to all, with 44% for sale. Before, it gave 97.4, 94.6, 90.3 and 42%.

## Drivers that agree with the reasons

Monotone heads are not enough for this. The drivers were fitted to the gaps between panels, and each member got a fifth of the whole besides. So a member could be named
against a customer whom its own scores favoured. The two sides also compared the customer with different people, and one of them rounded.

Now both compare a member's sealed values with the same typical ones, which are kept with the heads and depend on no label. A driver is what the panels would lose if those values were moved to be typical, and so has their sign.
On the planted data of `bench/reasons.py`, cut to 100,000 customers, on a real cluster with one seed:

| | signs that disagree, of 5,000 | the first driver is the right member | correlation with the planted effects |
|---|---|---|---|
| before | 509 | 49% | .71 |
| now | 0 | 53% | .73 |

`bench/heads.py` has since been deleted. Commit `4dc70e5` has it.
