# Alerts are raised once, when a version is published

Seals stop lies at request time. Alerts are for a member that lied before it sealed. Referrals are the product's largest cost, so they may flag at most 1% of honest answers.

| where to look | why not, or why |
|---|---|
| in each gateway's traffic | answers would differ between gateways, and hot customers and retries would look like replays |
| in a secret sample, with a detector run on each request | ten copies among 40 million never meet in a sample |
| **in every sealed row, at publication** | an answer stays a function of version and customer, and serving reads two bytes |

Once it has sealed, each member shows the bank every salt and embedding, and the bank computes the crown again. So a member cannot show one
thing and seal another, and no row goes unexamined. The price: the bank sees every customer's embedding, where before it only could have asked for each.
The manifest signs the alerts' digest. `model_digest` leaves it out.

## The tests
A member's *view* of a customer is how far its embedding pushes the panels towards default.

| alert | test | honest rows that it may take |
|---|---|---|
| anomaly | Mahalanobis distance from the member's other rows | a fixed allowance, and any beyond 9 for each value |
| anomaly | its view, against the median of the others' | a fixed allowance |
| anomaly | its safest customers, in bands, look risky to most of the others | none expected |
| replay | a crowd of exact or near copies that is rare, or is outsized, strong and not borne out by the others | an allowance that is seldom used |

The allowances add up to 0.5%. They alone would cap what is caught at 0.5% too, so the other clauses have no cap, and 1% is measured, not guaranteed.

## Measured
    cargo run --release -p lab --example alerts -- DIR telecom

Honest customers with an alert, one seed each: 0.25% to 0.28% in synthetic worlds of 6,000 to 300,000 customers (among them two columns a member, 30% unknown
customers, no shared signal, and eight members), 0.35% with three members, none of 300 customers, and **0.54% on Taiwan**, where one embedding can have over 1,000 holders.

Declined customers whose forged embedding raised an alert on the liar, by how many were forged. Noise is in levels, of 127.

| forgery | `synth`, 300,000 × 200: 5 | 30 | 1% | 5% | Taiwan: 5 | 30 | 1% | 5% |
|---|---|---|---|---|---|---|---|---|
| the strongest donor | 100% | 100% | 100% | 100% | 100% | 33% | 100% | 100% |
| with noise of 1 | 20% | 10% | 89% | 99% | 100% | 33% | 44% | 71% |
| of 2 | 100% | 96% | 88% | 97% | 100% | 66% | 24% | 51% |
| of 4 | 100% | 100% | 99% | 97% | 100% | 100% | 90% | 53% |
| of 8 | 100% | 100% | 100% | 98% | 100% | 100% | 100% | 77% |
| crafted: the best corner of the box | 100% | 100% | 100% | 100% | 100% | 46% | 47% | 83% |
| crafted: halfway to the donor | 0% | 0% | 0% | 0% | 0% | 3% | 1% | 4% |
| crafted: a blend of two good donors | 0% | 0% | 0% | 3% | 0% | 10% | 3% | 0% |

Discrete members hide more. With two columns a member, exact copies under 1% of customers were caught 3% of the time, and corners 7%.

Five members of 40 million rows took 50 s on 8 threads of a busy shared machine, and 4.5 GB (add `40000000` to the command). That leaves out the transfer,
1.8 GB a member, and the hashing. The rows were blends of real ones, the same for all five, and 0.59% raised an alert. The first version took 145 s on a busier machine: its sort fetched embeddings to break ties.

## What failed
- We took honest embeddings to be far apart. They fill a thin slab, with a spread under one level in some directions. Near copies judged without a test of significance flagged 7.9% of an honest world.
- The same thinness exposes noise. With a ridge of 1 under the covariance, noise of 4 in 1% of rows was caught 4% of the time. With 0.1, and a tighter limit, 80%.
- Many forgeries widen the spread that they are measured by: noise of 2 in 5% of rows was never caught. Judging favourites in bands closed that. It then flagged 0.69% of a discrete world, until exact copies were left out of the bands.
- Customers whom a member does not know share one embedding, which training may never have seen, so it can look strong. Only the member can tell it from a replay, so it declares it.
- The tally first counted a dissent against every member whose absence made the panels agree, and a liar did not come top. Now it counts only when there is one such member.
  Note that a liar who forces referrals is the one member *not* in `could_flip`.

## What remains
- **A patient liar is not caught.** Plausible embeddings, a different one for each customer, pass. So does one crowd that it declares to be its blank, and a crowd that its view does not call strong, such as a replay that forces declines. The certificate is what stops these.
- A liar can loosen its own tests, by filling its allowances with decoys or making its columns look discrete.
- **Framing.** A member's distances and crowds depend on its own seal alone, and the uncapped clauses that hear the others need a majority of them. A liar can choose which rows fill an honest member's
  allowance, tip a case on which the honest are split, and tilt its view through the heads that they share. All it gains is referrals, which it could force anyway.
- An honest member with unique rows, one large and safe crowd, and no signal in common with the others looks exactly like a replayer, and is flagged.
- The share is of customers. A hot customer with an alert is referred every time.
- A liar that sways only one panel gets no dissent, since two others sit on it too. The tally lives in the gateways' memory, and starts again when they do.
