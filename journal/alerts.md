# Alerts look for leaps, once, when a version is published

Seals stop lies at request time. Alerts are for a member that lied before it sealed. Referrals are the product's largest cost, so they may flag at most 1% of honest answers.
[The alerts' page](../docs/alerts.md) says how they work now and what they catch. This entry says how they came to be so.

## Where to look

| where | why not, or why |
|---|---|
| in each gateway's traffic | Answers would differ between gateways, and hot customers and retries would look like replays. |
| in a secret sample, with a detector run on each request | Ten lies among 40 million never meet in a sample. |
| **in every sealed row, at publication** | An answer stays a function of version and customer, and serving reads three bytes. |

## Customers whom nobody knows

An ID with a row of nulls at the bank, and no row anywhere else, got a certified approval at a risk of 3.3%, because a missing value decodes to the average. Each member used to
declare the embedding that it gives to strangers. It now sends one bit for each customer, and the bank raises `no_record` unless a majority hold one. The bits excuse nothing from
the other tests. The declared embedding did, and a liar that declared its donor's was caught 0.2% of the time.

## Why copies are no longer sought

The first design looked for crowds of exact or near copies, and gave each of its tests a quota of the oddest rows. It is in the history, before the commit
"Alert on leaps between versions and on disputed favourites, in both modes of disclosure". Rounding ended it. With `scores`, one member had 188 different embeddings among
100,000 synthetic customers, and 99.9% of them were in a crowd of four or more. With `rich`, 94% were. It also had two faults of its own. A liar that used a different donor for each
victim was caught 4% of the time, and a table in which 5% of customers had −9 in every column got 5.4% of false alerts. We gave something up: with unrounded embeddings it caught
many copies of one donor on a first version, and for as long as they lasted.

The check of a member's view against the others' median was a quota, and went too. Mahalanobis's distance stays, with a fixed threshold, because it is the only test that sees towers pulled in opposite directions.

## Designing the leap test

A prototype compared two consecutive versions. That shows a leap once, and never shows a creep. We keep each customer's peak instead, which is Page's CUSUM. To choose the details, we recorded
every member's views through 30 retrains of real clusters, with scores sealed at 13 levels, and replayed them through variants of the test. The table is for Taiwan, with a donor at the 10th percentile.

| variant | honest alerts, worst night | still alerted after 30 nights | a fresh replay on night 30 |
|---|---|---|---|
| **peaks fade by 3% of the threshold's height above its floor** | **0.54%** | **51%** | **82%** |
| by 2%, with a quarter more honest alerts allowed | 0.64% | 65% | 80% |
| by 6%, likewise | 0.61% | 34% | 86% |
| by a quarter of the night's mean change, likewise | 0.66% | 25% | 85% |
| the same, with a second threshold for last night's leaps alone | 0.90% | 25% | 91% |
| an alert stays until its leap is under 80% of the threshold | 0.92% | 74% | 82% |
| under 50% | 1.89% | 88% | 82% |

The budget is the rate of new honest alerts times their duration, so lasting longer always costs either referrals or sensitivity. A second threshold buys a figure and no safety, since the
applicant can wait a night. Fading by the threshold's height needs no further state, and stops when the data does.

- **The threshold comes from rises.** A quantile of falls is a quota, which an attack overflows. We also tried falls among customers whom the others find safe. Victims leaked into that group,
  and on synthetic data the share still alerted after five nights fell from 91% to 74%.
- **The scale comes from the refit**, and is kept with the heads. Measured on the seal, it would let a liar lower every customer at once and show no leap.
- **Other members enter only through their falls.** We first meant to track the gap between a member's view and the others' median. A liar could then widen that gap, and frame an honest member.
- **There is a floor in log-odds.** With 6,000 customers at ε = 1, some members have a standard deviation of 0.05, and a retrain moves whole levels. With a floor of 0.05 the worst night had 9.4% of honest alerts, and with 0.15 it had 0.9%.

## What we got wrong

- We expected rises to mirror every honest fall. They do not mirror a crowd. On two nights of 30, a retrain moved the 2% of customers whom one member does not know by over 1.5 standard deviations, and nearly all were alerted.
  Excusing a crowd outright would let a liar hide in one, so those whom the others find risky keep their alerts.
- We then took crowds to be identical. In a world with no shared signal, customers with −9 in every numeric column still differed in their strings, and one retrain alerted 4.9% of the roster.
  Now, when many leap, those who were safe even without the leap are excused. That brought it to 0.7%, and cost Taiwan's replays 0.3 points. Most figures on the alerts' page were taken just before this change.
  Our first estimate of who is safe excused 15% of victims when the cut-off lay below the base rate, so with such a cut-off nobody is excused in this way. A loose crowd of *risky* customers that moves this way would still be alerted.
- Asking the heads about every row took more processor time than the old tests. Rounded embeddings repeat, so each was then looked up once in 65,536 rows.

## A head for each member alone

Views were first read from the panels' heads, with the other members held at zero. But a liar sits on four of an honest member's seven panels, and helps to fit their heads. We put
seven such lies in the lab (`08b6633`, the last commit with those views). The best sends the label plus the victim's own value, so that the heads learn to *subtract* the victim.

| the most alerts on one honest member | panels' heads | own head | with a threshold that fades | with a higher honest share |
|---|---|---|---|---|
| Taiwan, `scores` | 16.6% | 1.34% | 0.43% | 0.61% |
| Taiwan, `rich` | 10.0% | 1.22% (five lies) | 0.64% (four lies) | 1.01% |
| `synth` 30,000 × 50, `scores` | 14.8% | 0.76% | not run | 0.66% |
| the same, `rich` | 26.3% | 1.04% (four lies) | not run | 0.29% |

- **The first own head was Fisher's discriminant.** It has a closed form, and shares its covariance with the test for outliers. We chose it by argument over one head for each tower, which a liar that
  spoils four towers would still move. A joint fit leans on the other three.
- **We thought that the own head would be enough.** The liar's best move then became to *raise* a crowd's views through the victim's towers, and stop: the honest night after looked like a crowd of
  leaps. Now the threshold fades no faster than the peaks.
- **The threshold uses the member's own rises alone.** It used to subtract the others', which a liar could fake. That cost sensitivity: on Taiwan, 93% of replays of a moderate donor were caught where the old alerts caught 96%.
  We raised the honest share from 0.4% to 0.6%, and got 97% back. The last column pays for that, and so do honest applicants. The worst case of shared "no record" codes
  on `synth` went from 0.95% to 1.23%, and one night of six with new towers reached 1.38%. Both are over our limit of 1%.

### A liar could blind that head

A free fit lets a member choose its own weights. A liar blurred its six panels' values and kept the bench's sharp, so that the bench's got all the weight. It then lied in the panels alone, and
316 of 1,000 victims flipped with no alert. We had foreseen this, and wrongly trusted the test for outliers to stop it: a few wild rows in the refit disarmed that too, so their effect is now capped.
Each tower is now read by itself, and its say is bounded (`3f0853c`). The same lie gets 998 alerts of 1,000. The bound trades one attack against the other:

| a tower's say, against an even share | blinded, with a lie in three panels | framed on Taiwan, `scores` | `rich` |
|---|---|---|---|
| free | 0% caught | 0.61% | 1.01% |
| from a third to three times | 93% | not run | 1.92% |
| **from half to double** | **100%** | **0.65%** | **2.57%** |
| even | 100% | 3.70% | 5.23% (bounding each value, not each tower) |

So with `rich`, framing is over our limit of 1%. We accepted that, because framing costs referrals and blinding costs the alerts altogether.

### Against the old figures

A night's replays are caught about as well. Over thirty retrains some cells are better and some worse. On `synth`, a moderate replay still alerted on night 30 rose from 54% to 79%, and the
strongest donor on night 5 fell from 100% to 91%. On Taiwan, a moderate creep over 30 nights fell from 34% to 24%. On a first version of `synth`, 30 victims of the strongest donor went from 53% to none.
The towers' order of rows and the heads changed in the same period, so not all of that need be the alerts'.

## Alerts that end

When late payments only age out, nothing rises, so nothing fades. With 5% of Taiwan's ageing out in a year, the old alerts reached 3.2% of customers and were still climbing. With an end after
30 versions the worst was 0.46%. That is a rate times a duration, and no guarantee: ten times the rate gave 2.9% with the first own head, where the old alerts reached 9.7% in four months. An honest recovery at one member and a replay are the same event to the bank.

A sliding window would take thirty times the history. We keep a count and a view for the few customers who have an alert. The view is what gets accepted, so that a member cannot deepen its lie on the night
that the bank clears it.

## A change of grader

A new grader moves most views, and its falls pass the threshold's ceiling. We first lifted the ceiling to five times the root mean square of the rises. That caught 96% of replays that hid in the change, but
a real second grader on Taiwan has a heavy tail on one side, and 1.23% of honest customers were alerted. A quota of 0.4% gives 0.54%, and catches 47%. A liar can swap rows exactly as a grader does, so no test can separate
them. The run therefore names the member, and counts what it excused.

## Withdrawn records

A member that denied its records forced referrals, and `no_record` named nobody. A comparison with the served bitmap alone would forget each night's denials on the next, so the bank keeps a second bitmap
of everything that is still withdrawn.

## Cost

Five members of 40 million rows, in release builds, on four threads of a very busy machine. The embeddings were made up so that almost none repeats, which was the worst case.

| | processor time |
|---|---|
| the first design | 193 s |
| leaps through the panels' heads, with `scores` | 67 s |
| the same, with `rich` | 169 s |

We have not timed the own heads, which need one dot product for each row. The last two figures include decoding and encoding the history, but not moving its 400 MB to and from the store. `cargo run --release -p lab --example alerts -- 40000000` times the same steps on trained towers' embeddings.

The example `alerts` has since been deleted. Commit `ef536b1` has it.

## What they catch

The figures come from real clusters on one machine, with one seed, ε = 1, and a cut-off that declines 16% to 19%. The telecom lies: it gives customers who were declined the row of a **donor**.
Every night, each member renews the rows of one customer in thirty, and the bank learns some new outcomes. "Taiwan" is UCI's *Default of Credit Card Clients*, with 30,000 customers.

    tribunal synth --out data --customers 100000
    python bench/alerts.py target/release/tribunal data --only replay first_version nights codes graders
    python bench/alerts.py target/release/tribunal taiwan --cutoff 0.33      # add --set 'privacy.disclosure="rich"', or --distinct-donors

Each cell gives the share of victims with an alert on the liar, for the strongest donor and then for a donor at the 10th percentile. The groups have 100 to 1,000 victims, so a few points are chance.

| | `synth` 100,000 | Taiwan | Taiwan, `rich` |
|---|---|---|---|
| **After an honest version, with 1% of customers as victims** | | | |
| by `refresh` | 100%, 98% | 99%, 94% | 100%, 97% |
| by `train`, victims unlabelled | 100%, 98% | 99%, 94% | 100%, 97% |
| by `train`, victims labelled | 97%, 97% | 50%, 60% | 90%, 97% |
| other customers alerted | 0.5% to 0.9% | 0.5% | 0.5% to 0.6% |
| **On a first version** | | | |
| 30 victims | 0%, 0% | 63%, 0% | 90%, 0% |
| 1% of customers | 0%, 0% | 73%, 0% | 71%, 0% |
| 5% | 84%, 0% | 74%, 0% | 75%, 75% |
| **Over thirty nights, each with new towers** | | | |
| honest customers alerted, at worst of six nights | 1.38% once, and otherwise 0.63% | 0.56% | 0.49% |
| a replay on night 1, seen on night 5 | 91%, 92% | 99%, 47% | 100%, 89% |
| seen on night 30 | 99%, 79% | 88%, 14% | 89%, 68% |
| withdrawn on night 1, replayed and seen on night 2 | 100%, 100% | 99%, 84% | 100%, 86% |
| a creep over 10 nights, seen halfway | 75%, 39% | 18%, 9% | 21%, 15% |
| seen at its end | 94%, 96% | 97%, 37% | 95%, 84% |
| a creep over 30 nights, seen on night 20 | 54%, 36% | 37%, 4% | 24%, 4% |
| seen at its end | 99%, 90% | 94%, 24% | 91%, 78% |
| a replay on night 30 | 100%, 90% | 98%, 65% | 97%, 93% |

With 5% of customers as labelled victims, the towers learn that the donor's row is risky. Almost none is then alerted, and few flip.

### Honest members

| | honest customers alerted, at worst |
|---|---|
| A year of nightly refits on Taiwan, in which 5% of late payments age out (`--only year --ageing 7300`) | 0.46% |
| 5% of customers have −9 in every numeric column, at one member or at all, through three retrains | 0.57% on Taiwan, and 1.23% on `synth` |
| A member starts to grade, and changes its grader three times, on Taiwan | 0.77% |
| A liar that knows the labels and the member's values frames it in training and in the refit. This counts that member's alerts. | 0.65% with `scores`, and 2.6% with `rich` |

The last row is the worst of seven lies against each of the five members, on Taiwan and on `synth` 30,000 × 50, in one process: `cargo run --release -p lab --example framing -- DATA [rich]`, in commit 4dc70e5.
Faster ageing gives more alerts: [ten times the rate](#alerts-that-end) gave 2.9%.

After those changes of grader, a replay of grades by `refresh` was caught 92% and 84% of the time. One that hid in a change of grader was caught 47% and 38% of the time, and drew the warning.

`bench/alerts.py` has since been deleted. Commit `4dc70e5` has it.
