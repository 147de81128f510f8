# Terms that know who holds a record

With members that hold 15% to 70% of the customers, [the anchored layer](anchored-layer.md) had to keep 60% of the AUC that pooled LightGBM gains over the bank alone, and we aimed for 80%. It kept 61% to 69% on `synth`, and 31% on Taiwan with rows dropped at random.

## Where the loss was
We had blamed label noise, and suspected chance, since pooling gains only .008 on Taiwan. Neither was the main cause. Twelve folds, each with other rows dropped, gave 31% again, with a 90% interval of 16% to 47%.
**The bank's own tower was .0026 behind the bank's own LightGBM**, which alone is 34 points. Its prior had been chosen on `synth`, which is nearly linear, and Taiwan's risk is far from linear in the bank's columns.

Below are points of the pooled gain, in one process. `synth` has 200,000 × 200 and the absence signal, on two folds of seed 11. Taiwan has four draws of the dropped rows, and its weak bank two, with four folds each. Changes of a point or two are noise.

| | five members | eight | Taiwan | Taiwan, weak bank |
|---|---|---|---|---|
| as it was | 65 | 66 | 25 | 65 |
| the bank's tower alone, where its LightGBM is 0 | +5 | +7 | −34 | −2 |
| without label noise (ε = 8; Taiwan with the better tower) | +13 | +21 | +28 | +9 |
| without caps | +7 | 0 | 0 | +15 |
| *the bank's tower, each line by itself* | | | | |
| 20 epochs, for 6 | | | +12 | −1 |
| a tenth of the decay | | | +12 | 0 |
| 20 epochs, and a fifth of the decay on inputs | | | +33 | 0 |
| 20 epochs, and a fifth of the decay elsewhere | | | +23 | 0 |
| 20 epochs, and a fifth of both | | | +38 | 0 |
| 0.3 of both | −2 | −3 | | |
| 20 epochs at three times the rate | | | −8 | −1 |
| *the pairs' heads, over the same towers* | | | | |
| the heads as they were | 63 | 66 | 62 | 65 |
| the same heads, but a constant where there is no record | +1 | +2 | 0 | −1 |
| one weight on the value less the bank's regression of it, not knowing who has a record | 0 | +2 | −3 | +1 |
| the same, knowing it | +8 | +9 | +3 | +4 |
| the same, with the regression on all of the bank's columns | +10 | +12 | +6 | +4 |
| that, with no constants for having or lacking a record | +7 | +9 | +8 | +3 |
| **as built** | **68** | **76** | **69** | **70** |

The pairs' heads were logistic fits outside the product. Under them, Taiwan's bank had the better tower, and all towers on `synth` had 1.5 to 2 times the decay on inputs, which we did not keep.

## What we chose
- **A value of 0 means no record**, and holders get 30 levels that lie between the 31 of before. The mark travels with the value, so the refit, a history, updates, receipts and the log all have it, with no new field and no more bits.
  An extreme byte would have misled the alerts' linear views. Towers know such a customer by their inputs, so no caller can forget to say.
- **The bank's tower in a pair forecasts the member's value**, in place of the label. That needs no labels, so it is learned well from few customers. Where no lesson is due, the refit's regression makes do with the towers of the split training.
- **A term has four fitted weights** (`model/terms.rs`), where it was the difference of two networks. Giving each of the three inputs a weight of its own lost 2 to 7 points.
- **The bank's towers get up to 30 epochs, and a weaker prior on a narrow table.** A weaker prior for all lost 11 points at 20,000 × 200, and 5 at 5,000 × 40. Choosing it on held-out labels would be sounder, and we did not build that. The panels keep their settings.
- **Nine tenths of the slope, and a lean on the bank's value.** Without them, profit with everyone shared fell by half a point. They change AUC by a point of the gain at most.

The bound rests on what it did: the mark, the forecast and the weights of a pair all lie within that member's own panel, before the cap.

## On running clusters
`bench/layers.py`, on worlds of seed 0, which no tuning saw, with three folds. Taiwan has twelve new folds and draws (`--holding 0.7 0.15`), but they are the same 30,000 people that we tuned on. Intervals are 90%, over customers. At most 0.1% were referred.

| | the bank alone | anchored | pooled | share of the gain | before |
|---|---|---|---|---|---|
| five members | .7492 | .7722 | .7798 | 75% (71 to 79) | 69% |
| the same, with the absence signal | .7492 | .7697 | .7786 | 70% (66 to 74) | 63% |
| eight members | .7343 | .7611 | .7699 | 75% (72 to 79) | 68% |
| the same, with the absence signal | .7343 | .7584 | .7690 | 69% (66 to 73) | 61% |
| Taiwan, with rows dropped | .7649 | .7712 | .7732 | 76% (61 to 92) | 31% (16 to 47) |

| all shared | AUC | holds against one, two | profit with no liar, one, two |
|---|---|---|---|
| `synth`, 200,000 × 200 | .7940, from .7930 | 74.1%, 52.4%, from 74.5%, 52.0% | 95.8, 91.3, 84.8, from 95.9, 91.1, 84.9 |
| Taiwan | .7774, from .7742 | 84.3%, 67.9%, from 82.9%, 63.8% | 99.2, 97.2, 95.8, from 98.8, 97.0, 95.6 |

The panels gave .7895 and .7528, where they had given .7897 and .7529. Their code path is as it was.

**We still miss 80%.** What is left is label noise and the caps, which buy the labels' privacy and the bound.

## What did not help
- Sending no gradient for customers with no record: −1 and −3 on `synth`, with heads that know who has one.
- Twice the decay on the members' inputs: +3 and +2 on `synth`, but −12 at 20,000 customers and −5 on all of Taiwan.
- Towers of 64 units gained about 9 points on Taiwan. That is `learning.tower_hidden`, which the panels share, so the default stays.
- We did not build members' own trees. Through label noise they had gained little.
