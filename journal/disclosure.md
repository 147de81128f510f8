# Embeddings that do not give the columns away

A member used to send 28 bytes about each customer, from towers that started at the charter's public seed. A decoder that knew a tenth of the
customers recovered a narrow member's columns at R² 1.00 from one run, and a wide member's at .75. So raw data stayed with its owner only in form.
[The document](../docs/disclosure.md) has the design that replaced this, and its figures. This entry has how we got there.

The starting point was a prototype's: one value a tower, trained through a plain sum, with 7 dithered levels in training and 13 sealed. In that
prototype, fewer values without rounding, noise on the inputs, a correlation penalty and secure aggregation all failed. We did not repeat those.

## The targets

| | target | measured, as the mean of three seeds |
|---|---|---|
| mean and highest R², `synth` with 200 features | .30 and .70 | .25 and .60 |
| the same, with 25 features | .62 and .87 | .51 and .80 |
| the same, Taiwan | .62 and .87 | .60 and .84. One seed's mean was .67. |
| AUC lost, in those three | .007 | .006, .005, and a gain of .002 |
| points of certified share lost | 3, 3 and 4 | none, none, and 3.2 |
| best attack on labels | .83 | .824, .807 and .807 |
| AUC that `rich` loses on two worlds of products | .01 | .004 and .009 |

Losses are against commit `06e0beb` with `leeway = 0`. The two builds draw different noisy labels, and single seeds differ by up to .005 from these means,
so several targets are met by less than the noise. We also chose the levels on the same data sets.

The decoder is a perceptron and boosted trees, on two layouts of a run's values. On the same recordings it was stronger than the prototype's: .57 against .54
on Taiwan, .50 against .47 on 25 features, and .23 against .21 on 200.
The leak of the unrounded design was measured with `rich` and `level_counts` set to 255.

## The first build lost .011 of AUC

It sent members the rounded residual, which is the predicted noisy rate minus the noisy label. But it trained each head's bias, and the bank's towers, on
the exact slope of the likelihood, since those need not be hidden. That looked like a free gain, and was a mistake. The two gradients vanish at
different intercepts, so the bias and the towers pulled against each other for the whole run. We first suspected the rounding itself, until we saw that a
higher learning rate made things worse.

These are on 25 features, in one process, as means of two seeds. Each variant changes a constant or a line in `layout.rs`, `sum_head.rs` or `towers.rs`.

| | AUC |
|---|---|
| unrounded | .7635 |
| the first build | .7519 |
| with exact gradients for everyone | .7618 |
| with members subtracting each step's mean gradient | .7590 |
| the same, and weighing each customer by the tower's own score | .7596 |
| **with one residual for the bias and all towers** | **.7595** |

We took the simplest. On 200 features, rounding gradients to .35 instead of .5 gained only .0003, and a longer refit or one dither for all towers gained nothing.

## Fewer levels in training, and more in the seal

With 7 and 13 levels, Taiwan lost over 4 points of certified answers. Nearly all of that came from rounding the seal, since a panel's vote then jumps by a whole level.
Training hardly minds coarse values, because dithers average out over customers. So we moved disclosure from where it buys nothing to where it does.
These are real clusters on Taiwan, as means of five seeds. The unrounded design certified 80.2%.

| levels in training, and sealed | certified | R² |
|---|---|---|
| 7 and 13 | 75.9% | .60 / .84 |
| 5 and 13 | 76.3% | .56 / .82 |
| **5 and 15** | **77.4%** | **.59 / .83** |
| 5 and 17 | 77.6% | .61 / .86 |

For `rich`, 9 and 15 levels won back .004 of AUC on the harder world of products. We kept 5 and 7, which meet the target and must disclose less.

## What a fixed dither does not do

It stops averaging. It does not stop a bank from watching a value cross between levels as the towers change, and that is why the leak grows with epochs and nights.
Thirty nights took Taiwan from .60 to .93, which is far worse than the prototype's .79 after 24. They took 25 features from .49 to .95, and
60,000 customers with 200 features from .18 to .61. We see two likely causes. Seals have no dither, so slightly different towers round a customer differently, and the mean
of many seals approaches the unrounded value. And the noise of training makes each night's towers another mixture of the columns.
We have not tried the two likely cures: a fixed dither in the seal too, and an order of rows
that a few new labels hardly change, so that each night's towers come out nearly the same.

With no rounding at all, Taiwan's seven scores and their history give .95 / .99, so the rounding does most of the hiding there. A budget that adds up over
all that a member has ever sent would close this. We have not built one.

## Speed

Three runs of each build took turns on 300,000 customers and 200 features, on a machine that was overloaded several times over, so processor time is the figure to trust.
These are medians. They are from before the disclosure meter, and sealing also gained from [the bundle](the-bundle.md).

| | training | sealing | processor time of the coordinator and trainers |
|---|---|---|---|
| `06e0beb` | 13.5 s | 2.4 s | 23.5 s |
| `scores` | 14.0 s | 0.8 s | 20.6 s |
| `rich` | 15.2 s | 1.7 s | 27.6 s |

A gateway scores one customer at a time, and a matrix kernel wastes most of each register on that. `head_lanes.rs` puts a different head in each lane instead, and does
the same multiply-adds in the same order. All eleven risks take 206 ns with `scores` and 790 ns with `rich`, on the same busy machine
(`cargo run --release -p model --example speed`).

The example `speed` has since been deleted. Commit `ef536b1` has it.

## The modes as built

`rich` pays where risk lies in products, such as "a high balance matters only if income is irregular", when two members hold the two columns. On synthetic worlds with 60% to 70% of their signal in products,
it gained .007 to .015 of AUC, in an earlier build. Its exact gradients also tell a member more about the labels: the best-placed member ranked true labels with an AUC of .83 to .86, against .80 to .82 under `scores`,
which is within .004 of what the noisy labels and its own data tell it anyway.

### How the modes work

| | `scores` | `rich` |
|---|---|---|
| what each of a member's seven towers sends | one risk score | four values |
| levels of a value, in training and when sealed | 5 and 15 | 5 and 7 |
| gradients sent to the member | rounded to halves | exact |

Towers start from weights that are drawn from their member's secret, so the bank cannot work out what they compute. With `scores`, a member's seven
towers start alike and are trained through a plain sum, so each has reason to send its share of the risk and nothing else. The heads that serve are fitted once the towers are frozen.

In training, a small secret offset, the *dither*, is added to each value before it is rounded. It depends only on the member's secret, the customer and the tower, so the bank cannot average it away over epochs or nights.
Frozen towers round without one. The bank's own values never leave it, and keep 255 levels.
