# Grading

**The problem.** Two things showed that nothing bounded what the bank learns of a member's columns. Thirty honest trainings let it recover Taiwan's columns at an R² of .93. And a bank that cheats
[beat the meter](disclosure-meter.md) that was meant to stop it. Each trick could be patched, but the cause would remain: in split learning the bank chooses a function of whatever the towers read,
as often as it likes, and sees the result. [The document](../docs/disclosure.md) has the design that we chose, and its figures.

## The options

Figures marked * are a Python prototype's, which counted sealed values only. They are the mean R² after a year, on `synth` with 200 features, with 25, and on Taiwan.

| option | leak | verdict |
|---|---|---|
| New towers every night, and a better meter | .71, .97, .96 * | Rejected. A meter sees one step or one run, and the bank chooses what it sees. The last commit with it is `d4b2cdf`. |
| A steady order of rows, and new towers every 30 nights | .39, .83, .81 | The default. It helps against an honest bank, and only if a member has many columns. |
| A dither in the seal as well | prototyped only | Rejected. Two applicants with the same record could get different decisions, which a lender cannot defend. |
| Grades as the protocol: a new grader every night, released on merit from a fixed allowance | prototyped only | Rejected. It is no longer split learning, the allowance ran out within three years, and a member that stalled runs could choose which graders the others kept. |
| A grader that the member applies offline | .09, .20, .33 | Chosen. The bound needs no argument about the protocol, since no node has the raw table. |

## The targets

| | target | measured |
|---|---|---|
| mean R² after 12 trainings, `synth` with 200 features | .45 | .39 |
| mean R² when graded, after 30 | .15, .27 and .38 | .09, .20 and .33 |
| AUC lost when all four grade, mean of three seeds | .016, .012 and .006 | .009, .005 and .005 |

Single seeds differ by a few thousandths of AUC, so the target on Taiwan is met by less than the noise. The leaks are of one seed. Between trainings, 0.8% of customers get a label.
The AUCs and the million customers were measured at `bbcd624`. The leaks after 12 and 30 trainings were measured a little earlier, before the heads became monotone. The heads do not change what a tower sends.

## The first grader missed on Taiwan

It used the same prior as the cluster's towers, and lost .007 of AUC there. Even true labels, in place of noisy ones, gained only .004, so there was little room.
In the prototype, boosted trees made better grades on small real tables. We did not build them, and tried other priors instead. Below is the AUC of a logistic regression over the five members' grades, on other draws of noise than the table above used.

| | Taiwan | 25 features | 200 features | 2,000 features |
|---|---|---|---|---|
| the towers' prior | .7579 | .7566 | .7690 | .7622 |
| three times the decay of the first layer | .7544 | .7554 | .7687 | |
| 0.3 times that decay | .7587 | .7568 | .7706 | .7628 |
| twice the group lasso | .7572 | .7556 | .7663 | |
| no group lasso | .7582 | .7570 | .7720 | .7652 |
| three times the steps | .7577 | .7559 | .7688 | |
| true labels | .7616 | .7582 | .7741 | |

We kept half the decay, and no lasso. Dropping the lasso hardly changed a member's own AUC, but the grades added more to one another. On real clusters the loss on Taiwan fell to .005, and the highest exposure with 200 features from .54 to .51.
The gain of .003 that this table promised with 200 features did not appear there: the served AUC went from .7747 to .7744.

## Smaller choices

- **The AUC that `fit` prints is cross-validated, and corrected for the label noise.** At ε = 1 the noise shrinks an AUC's distance from a half about fivefold, so the correction would magnify any overfitting as much.
- **Exposure is measured on rows that the labels do not choose.** Otherwise a bank could pass a grader's review by labelling only customers among whom a column hardly varies.
- **The export of labels is a run.** Only the leading coordinator may pin a draw, and a member that grades has no file until it has the labels. So the run draws, pins and ends, and no member takes part.
  For a while it took the IDs from today's roster and the labels from the history's, and a quarter of the labels were then wrong.
- **Exposure has a blind spot.** It is the R² of the column itself. The lab's bank that asks for a column's distance from its mean got .03 of that from a column exposed at .01. Faked labels could make the gap far larger.

## Changing a grader

We expected a flood of `replay` alerts, since the grades of customers with unchanged rows move. There was none. A new grader moves customers both ways, and a member's threshold rises with its moves towards decline. These are the shares of 20,000 customers with an alert.

| the telecom | Taiwan: on it, and on anyone | `synth`, 200 features |
|---|---|---|
| does not grade | 0.01%, 0.02% | 0%, 0.01% |
| adopts a grader | 0.01%, 0.06% | 0.22%, 1.08% |
| changes to one fitted to true labels | 0%, 0.04% | 0.24%, 0.31% |
| the same, but the bank keeps the old towers | 0%, 0.05% | 0.27%, 1.10% |
| changes to one with `--max-exposure 0.2` | 0.42%, 1.09% | 0.43%, 0.52% |
