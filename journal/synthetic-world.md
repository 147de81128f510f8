# The synthetic world

Tests, the demo and every benchmark need five members' files at any size, with a known truth. A world that is linear,
clean or easy would flatter the model.

## The design
- Each customer has three common factors, and two private ones for each member. The log-odds of default mix them
  with hinges, U-shapes and products, some across members. `shared` and `interactions` divide the variance, and the
  intercept is found by bisection to give the default rate.
- A member sees 15 lasting *habits*, each a noisy mix of its factors (two of the 15 are pure noise). A column is one
  month's noisy view of a habit, bent into an amount, a spike at zero, a count, a percentage, a flag or a category.
  Drawing every column straight from the factors would be simpler, but 400 of them would then reveal the factors
  almost exactly, and real columns repeat each other far more than that.
- Nulls gather in a third of the columns, and in half of those they depend on the hidden value.
- Every draw is SplitMix64 keyed by what it is for, so nothing is stored for a customer, threads cannot change a
  byte, and each member lists its customers in its own order.

The spread of the log-odds (1.5) was a first guess at the prototype's difficulty, and was left alone when LightGBM
agreed. Nothing was tuned against our own model.

## Figures
300,000 customers, 200 features, a 75/25 split; LightGBM with 500 trees of 15 leaves, rate .05, at least 200 rows a
leaf and 40% of columns a tree.

| shared | seed | true probability's AUC | pooled LightGBM | the prototype's world |
|---|---|---|---|---|
| 0.2 | 0 | .853 | .813 | .816 |
| 0.5 | 0 | .851 | .819 | .822 (its plain split network) |
| 0.5 | 1 | .848 | .821 | |
| 0.8 | 0 | .852 | .832 | .831 |

Alone, at 0.5 and seed 0: bank .751, insurer .734, telecom .731, payroll .729, retailer .712. Defaults were 8.0-8.1%.

`cargo run --release -p data --example throughput -- FOLDER CUSTOMERS FEATURES MEMBERS`, single runs on 8 threads of a
busy shared Xeon:

| customers × features | customers/s | peak memory | on disk |
|---|---|---|---|
| 300,000 × 2,000 | 87,000 | 170 MB | 0.9 GB |
| 1M × 1,066 | 158,000 | 170 MB | 1.6 GB |
| 40M × 12 | 3,050,000 | 70 MB | 1.7 GB |

40M × 2,000 has not been run. At these rates it is about 8 minutes and 120 GB. Only Parquet's footer grows with the rows.

## What it lacks
No drift over time, and no single dominant column such as real data often has. Whether a member lacks a customer says
nothing about their risk. The factors are sums of five uniforms, so they stop at 3.9 standard deviations.

The example `throughput` has since been deleted. Commit `74d337d` has it.
