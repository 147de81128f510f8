# The frontier: AUC against referrals

The served risk was .012 to .015 of AUC behind pooled LightGBM (the limit is .015), and 62% of answers were certified (the limit is 60%).
We wanted 5 points more certified at an equal default rate among certified approvals. **We missed that: nothing gained 3 points, and
whatever gained 1 cost AUC.** We did win back a third of the AUC gap, with `leeway`.

**Both dials described here, `leeway` and `agreement`, have since been removed.** Leeway changed no decision and widened what a liar could
do to a risk. Agreement only traded accuracy for certificates. Their code is in the parent of the commit "Seed towers from their member's
secret, and remove leeway and agreement".

    tribunal synth --out DATA --customers 400000 --features 200
    cargo run --release -p lab --example quality -- --data DATA --label-epsilon off
    python bench/pooled.py DATA
    python bench/panel_ideas.py DATA plain swap=0.5 concord=0.01

The example and `pooled.py` are in commit 4dc70e5. All hold out the same quarter of the customers. Certified shares are at 80% approvals unless marked, and before alerts. Each figure is one run.

## Leeway: giving the bench a say
The bench beats the served risk by .014, so we first tried better benches. Replacing it with *certain default* changed no AUC in the third
place. Good panels are sums over their members, so floor and ceiling meet, and no bench can matter.

But a certificate needs only the votes. So five panels now lean high and five lean low, by up to 0.7 in log-odds (`leeway` in the charter),
and not at all near the cut-off or the base rate. That parts floor from ceiling. Each lean depends on the panel's own score, the charter
and the bank's labels (`leeway.rs`). We also hold wide towers back harder (the prior grows as inputs^0.9, from 0.7). That certifies up to
2 points more on small tables, and changes little on large ones.

| privacy off | AUC before | **now** | LightGBM | certified before | **now** | of approvals | of declines |
|---|---|---|---|---|---|---|---|
| `synth`, 400,000 × 200, seed 0 | .8036 | **.8080** | .8178 | 61.8% | **62.1%** | 69% | 36% |
| seed 1 | .8018 | **.8069** | .8152 | 62.5% | **62.8%** | 69% | 37% |
| seed 2 | .8057 | **.8102** | .8196 | 63.2% | **63.4%** | 70% | 37% |
| shared 0.2, seed 3 | .7931 | **.7977** | .8098 | 48.4% | **48.9%** | 56% | 20% |
| shared 0.8, seed 4 | .8180 | **.8202** | .8231 | 75.5% | **75.6%** | 81% | 52% |
| a scratch linear Gaussian world | .8126 | **.8166** | .8213 | 65.5% | **65.5%** | 73% | 36% |
| `synth`, 10,000 × 200 | .8229 | **.8291** | | 61.1% | **62.7%** | 70% | 34% |
| Taiwan, mean of four folds | .7565 | **.7588** | .7853 | 81.5% | **81.5%** | 85% | 68% |

| ε = 1 | AUC at leeway 0 | **at 0.7** | certified, either way | at the cut-off of 0.12 |
|---|---|---|---|---|
| 400,000 × 200, seeds 0 to 2 | .7932 to .7993 | **.7985 to .8037** | 62.4% to 64.1% | 65.5% to 67.4% |
| shared 0.2 | .7853 | **.7910** | 48.6% | 56.2% |
| shared 0.8 | .8107 | **.8128** | 75.3% | 76.8% |
| 10,000 × 200 | .8020 | **.8082** | 62.2% | 63.5% |
| 2,000,000 × 200 | .8012 | **.8054** | 62.8% | 65.6% |
| Taiwan, mean of four folds | .7502 | **.7517** | 80.5% | 60.4% |

With five members the served risk is also better calibrated (off by .008 over ten groups, from .010); with eight it was worse (.011, from .007).
Four members gain only .001 of AUC, and three cannot lean at all. Training costs the same. Scoring a row takes 360 ns, from 337, on a busy shared machine.

**The price.** Leeway changes no vote, so it approves and declines the same people: what improves is the order within each side, which serves
pricing. `risk_bounds` are .147 wide on average, from .100, so a liar can move the *risk* further, though no more often across the cut-off. A
single panel's risk in `explain` may be off by a factor of two in odds. `leeway = 0` undoes all of it.

Other leans, tried on recorded scores:
- A constant 0.2, also at the cut-off, gained .002 and lost 4 points of certified.
- Sparing the cut-off alone gained .008. But then recorded answers misreport any other cut-off: Taiwan at 80% approvals fell to 51% certified.
- No cap gained under .001 more. A cap of 0.5 gained up to .001 less.

## What only moves along the frontier
On seed 0, privacy off. The last two columns are at the cut-off where 2.5% of certified approvals default, as shares of all applicants.

| | AUC | certified | at 2.5% defaults | as approvals |
|---|---|---|---|---|
| **production**, `agreement = 0` | .8080 | 62.1% | 65.7% | 60.1% |
| 0.25 | .8050 | 65.2% | 66.3% | 59.0% |
| 0.5 | .8007 | 69.0% | 67.0% | 57.0% |
| 0.75 | .7930 | 74.2% | 68.4% | 53.1% |
| 1 | .7806 | 80.0% | 66.4% | 46.0% |
| **prototype**, with no leeway: `plain` | .8031 | 61.7% | 65.1% | 59.3% |
| `drop=0.3`: a member is sometimes silent | .8009 | 63.1% | 65.3% | 58.8% |
| `swap=0.5`: a member sometimes replays | .7962 | 66.3% | 65.2% | 56.4% |
| `steady=0.03`: a replay should move little | .7962 | 66.2% | 65.0% | 56.1% |
| `margin=5`: a hinge at the cut-off | .7975 | 64.1% | 64.6% | 57.5% |
| `concord=0`: a plain sum for a head | .8029 | 62.6% | 65.5% | 59.6% |
| `concord=0.01`: members pay for disagreeing | .7990 | 65.4% | 65.7% | 58.0% |
| `concord=0.04` | .7888 | 70.6% | 66.7% | 54.1% |
| `joint=0.1`: panels pay for disagreeing (**breaks independence**) | .7816 | 72.3% | 67.6% | 52.1% |

Every idea buys about a point of certified for .001 of AUC, as the dial does, and certifies fewer approvals at an equal default rate. So the
default stays 0. A dial above 0 costs each member an eighth tower and 4 more bytes a row.

These moved the share at an equal default rate by half a point or less: embeddings of 12, towers of 96, a tenth or eight times the heads' decay,
and giving all panels one spread or one 80th percentile.

## Wrong guesses
- We thought that noise between the panels caused many referrals. Projecting all ten onto one score for each member, which independence
  forbids, gained 0.2 points. Panels disagree because members know different things, so we did not try weight averaging.
- We thought that independence was the obstacle. Training all ten together, straight for certified share, gained 3 points for .02 of AUC.
  That is evidence that this world has little more to give, not a proof.
- We thought that wider embeddings would let the refit win back what ε = 1 costs. They gained nothing.

`bench/panel_ideas.py` has since been deleted. Commit `74d337d` has it.
