# A report in a lender's language

**The problem.** The report led with "84% approved" for a version under which 56% of applicants got that action, because it counted predictions, and a flagged prediction is referred.
It had no word on profit or on what a liar could do, and nothing showed that one group of customers was referred three times as often as another.

| for | we weighed | and chose |
|---|---|---|
| any cut-off | Keeping every held-out customer's panels would give any cut-off exactly, but takes up to 11 MB a report, and puts true labels beside single customers. | About sixty round cut-offs and the charter's own. A report grew from 25 kB to 100 kB. |
| the reader's margin and loss | Sliders need a script, and the page runs in a sandbox with none. | Profit is linear in the shares lent to those who repaid and to those who defaulted. The report stores those two, and `tribunal report` takes the terms. |
| the worst liar | A liar that picks its victims by a model of risk, as `bench/offers.py` has, needs a model over all columns, which nobody holds. | A liar that knows every outcome. It is stronger than any real one, and who does the most harm no longer depends on the terms. |
| groups | Rates on the held-out customers would be there before a version is served, but the coordinator would have to read the groups. | A command that joins the groups to the decision log, on the operator's machine. It measures what was really decided, on the terms that were really asked for. |
| a banned column in a member's file | Halting the run would make each member keep a second export. | The trainer leaves the column out, and the report lists the columns that are left. |

These choices were made by argument, and the losers were not built.

**What we checked.** On 60,000 synthetic customers, the report's shares of each action, and the share lent to defaulters, equalled those of a running cluster's answers exactly
(`audit/report.py`). That run used the policy `refer`. The other policies and the liars are checked against a small case worked by hand.
The old curves could mislead, since training then depended on the cut-off. It no longer does.

**What the curves showed at once.** The policies are usually compared at one cut-off, where `offer` earns far more than `strict`: 4.35 against 3.72 for each 100 asked, on the demo's data at 0.12. But `strict` at a cut-off
near 0.22 earned about as much as `offer` at its best. A liar can sell more at that cut-off too, and we have not compared the two at equal risk.

**The bank alone** was at first a head over the bank's embeddings, whose towers had met only noisy labels, so the page flattered the consortium. Now the coordinator trains one tower on the bank's
own file and the true labels, while the members ingest. These are AUCs on real clusters at ε = 1, with a quarter held out, and have a standard error of .007:

| | served | the head over embeddings | the bank's own tower | LightGBM on the bank's columns, over four other folds |
|---|---|---|---|---|
| `synth`, 100,000 × 200 | .779 | .739 | .751 | .748 |
| `synth`, 100,000 × 25 | .753 | .679 | .686 | .682 |
| Taiwan | .747 | .748 | .753 | .765 |

On 3,000 of Taiwan's rows the tower proved undertrained, so it now learns four times as fast as in that table. In one process, over four folds, that took it from .739 to .753 there, and from .759 to .761 on all of
Taiwan, and cost .003 on 5,000 rows of `synth`. Boosted trees still do a little better on Taiwan. We did not have the bank's trainer fit it, because a trainer never sees a label.

**Discounted bad news.** On `synth`, 100,000 × 200, `offer` gave 21 of 5,093 held-out customers a full approval that the bench would have declined on one member's word, and five of them defaulted. It gave 147 a limited one, and 8.8% of those defaulted.

`bench/offers.py` compares the profits with those of boosted trees.

`audit/report.py` has since been deleted. Commit `74d337d` has it.
