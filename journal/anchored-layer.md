# A top layer that is anchored on the bank

Four of the ten panels do not seat the bank. When the other members hold only some of its customers, those four know next to nothing. With members that hold 15% to 70%, release 4.0.0 referred 45% of applicants,
and ranked them at .738, where the bank alone gets .749. The panels also bound only one liar: two took 40% of the profit.

[Thin files](thin-files.md) later changed the pairs' heads and the bank's towers. Every figure here is from before that.

## What we chose
The bank's own log-odds, plus a capped term for each other member. [The manual](../docs/top-layers.md#the-anchored-rule) has the rule. It is not the default, since it puts no bound on the bank's columns.

- **The constants are terms of the charter.** One that was fitted to everyone's data would let a member move the others' terms.
- **Sums are in fixed point.** Floats round `risk − g + cap` otherwise than the sum that a liar's cap makes.
- **Each pair's head also reads the bank's lone tower**, with no gradient back, so that `H − b` is mostly what the member adds.

## Against the targets
`bench/layers.py` on running clusters, at ε = 1 and under `offer`, as means of three folds. The targets are in brackets. Referrals rounded to 0.0% in every line.

| | AUC | holds against one, two | profit with no liar, one, two |
|---|---|---|---|
| `synth`, 200,000 × 200 | .7930 (.790) | 74.5%, 52.0% (72, 48) | 95.9, 91.1, 84.9 (95, 91, 84) |
| Taiwan, where the bank alone gets .7647 | .7742 (.770) | 82.9%, 63.8% (82, 60) | 98.8, 97.0, 95.6 (97.5, 96, 94.5) |

Below, the other members hold 70% down to 15% of the customers (`synth --absent 0.3 --absent-last 0.85`). We required 60% of what pooled LightGBM gains over the bank's own, and aimed for 80%.

| | the bank alone | anchored | pooled | share of the gain |
|---|---|---|---|---|
| five members | .7492 | .7704 | .7798 | 69% |
| the same, with `--absence-signal 0.5` | .7492 | .7677 | .7786 | 63% |
| eight members | .7343 | .7586 | .7699 | 68% |
| the same, with `--absence-signal 0.5` | .7343 | .7556 | .7690 | 61% |
| Taiwan, with rows dropped at random | .7649 | .7673 | .7726 | 31% |
| the same, with the retailer's columns as the bank's | .6870 | .7322 | .7540 | 67% |

**We missed 80%.** The 61% is within noise of the line, since .0005 of AUC is a point and a half. Taiwan falls short of 60%: there pooling gains only .008, from 22,500 labels that are worth 1,800 to the other members.

## What we tried, to get further
In one process, with the product's towers and heads, on three other folds. Each cell is the change in AUC, in ten-thousandths, from that line alone. All four worlds are partly shared, the first two with the absence signal. Changes under 5 are noise.

| | five members | eight | Taiwan | Taiwan, weak bank |
|---|---|---|---|---|
| as built | .7696 | .7584 | .7656 | .7311 |
| *what the design costs* | | | | |
| next to no label noise (ε = 8) | +38 | | | |
| no caps | +12 | +2 | −1 | +96 |
| the likelihood's exact gradients, which tell members each customer's risk | +14 | +3 | −1 | +12 |
| *what we had changed from the panels* | | | | |
| 15 sealed levels, for 31 | −5 | −11 | −6 | −5 |
| the panels' selection of inputs, which is 3.3 times as strong | −3 | −11 | −4 | +3 |
| *candidates* | | | | |
| a weight of 1, for 0.8 | −1 | −10 | 0 | −10 |
| no selection | +1 | −4 | −4 | 0 |
| twice the decay on inputs | +4 | +3 | −1 | −12 |
| 0.4 of it | −12 | −14 | −1 | +1 |
| three times the rate | −3 | −7 | −10 | +5 |
| 12 epochs, for 6 | −3 | −7 | +1 | +9 |
| 31 levels in training, for 5 | +3 | 0 | −5 | +6 |
| a member weighs its gradients by its own estimate of the risk | +4 | +3 | −5 | +2 |
| 14 epochs on the true labels, for 6 | +1 | +4 | +10 | +4 |
| `g` = 0 where the member has no record | −1 | +12 | +1 | −18 |
| heads that know who has a record, and subtract the bank's regression of that member's value | +17 | +39 | +7 | −16 |
| heads that also read the bank's own LightGBM | | | +22 | +12 |
| heads that also read each member's LightGBM, from noisy labels | | | +8 | +35 |
| the same from true labels, which members may not have | | | +20 | +68 |

The last four lines used logistic heads outside the product.

- **We built the 14 epochs, and took them out.** On clusters they gained .0004 to .0009 on the three forms of Taiwan and nothing on `synth` with five members, lost .0006 and .0009 with eight members, and cut Taiwan's share that holds to 82.0%.
- **Heads that know who has a record are the best lead**, worth 6 and 11 points of the pooled gain on `synth`. Without that bit, a pair's head discounts the bank's columns for everyone, as if the member were about to repeat them.
  We left it: it lost on one real table of two, the refit does not know who has a record, and a history has no such bits at all. A level that is reserved for "no record" would break the heads' monotony, and the alerts' linear views.
- **Boosted trees gain little through label noise.** On 9,857 Lending Club loans, all shared, members' trees gained .020 from true labels and .006 from noisy ones. A member with outcomes of its own can already hand in such a score as its `grade`.
- So on `synth`, label noise costs 13 points of the gain, and the caps 4. No setting of the optimiser wins either back.

## The attacks
The lab's attacks (`Collusion::all`), by each member but the bank and by each pair, with alerts out of the picture. They replay, craft, withhold, and poison training. The worlds are `synth` at 40,000 × 100, the same partly shared, and Taiwan.

| liars | attacked applications | flipped | said to hold against as many | of those, flipped |
|---|---|---|---|---|
| one | 551,520 | 95,674 | 369,472 | 0 |
| two | 827,280 | 260,416 | 380,055 | 0 |

`tests/processes/anchored.rs` does the same on real processes, through files, forged training messages, and invented and withdrawn records. It also requires that the attack flips answers which hold against one liar fewer.

A decoder that knew 20,000 customers' inputs recovered 8% of the other members' variance from one anchored seal, and 12% from the panels'. On Taiwan it was 28% and 53%.
