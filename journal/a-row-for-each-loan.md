# A row for each loan

## The problem

Training took one row for each customer, from one day. A lender's loans begin on different days, and many borrowers have several. With a history from a year back, as the manual advised, a generated book's report promised an AUC of .82 where the truth was .68.

This entry is the bank's side of dated histories. The history's roster now has a row for each matured loan, and members get each row's month.

## What was measured

Each book is `synth --customers 200000 --features 40 --months 36 --seed S`, at ε = 1 and with `held_out_months = 2`. It has about 157,000 matured loans. The real figures are of the next month's 6,400 loans, scored by `score --all` on today's rows, so a real AUC has a standard error of about .012. Each line is one run.

| seed | AUC, held out | out of time | real | defaults predicted out of time | next month's | approvals' defaults, reported | real |
|---|---|---|---|---|---|---|---|
| 1 | .759 | .761 | .759 | 7.3% | 7.5% | 4.6% | 4.5% |
| 2 | .778 | .771 | .765 | 7.0% | 7.7% | 4.2% | 4.9% |
| 3 | .782 | .774 | .765 | 6.9% | 6.8% | 4.4% | 4.5% |
| 4 | .764 | .784 | .771 | 7.1% | 8.0% | 4.5% | 5.1% |
| 5 | .752 | .750 | .774 | 7.2% | 8.1% | 5.1% | 4.8% |
| 6 | .773 | .764 | .762 | 7.2% | 7.5% | 4.8% | 5.0% |

The widest gaps are .024 in the AUC and 14% in a default rate. This book has no economic cycle, so it cannot show what a real change of times would cost.

Two rules were then taken away, one at a time, on seeds 1 to 3:

| | real AUC | defaults predicted out of time | approvals' defaults, reported | real |
|---|---|---|---|---|
| as built | .759, .765, .765 | 7.3%, 7.0%, 6.9% | 4.6%, 4.2%, 4.4% | 4.5%, 4.9%, 4.5% |
| one random loan of each customer is listed | .754, .758, .760 | 7.9%, 7.5%, 7.5% | 5.1%, 5.1%, 4.9% | 4.6%, 4.8%, 4.2% |
| young loans count | .757, .760, .762 | 6.2%, 6.1%, 6.1% | 3.9%, 3.9%, 4.3% | 5.1%, 5.5%, 4.7% |

Fitting the bank's weights to every loan gained about .006, and two runs of one book differed by up to .004. One loan of each also raises the predicted rate by a twelfth, probably since a default ends a customer's borrowing and so has fewer others to be passed over for. The towers' labels would have that bias too, and the heads' do not.
Counting young loans hardly changes the ranking, but understates the approvals' defaults by up to 30%.

Reading the loans, drawing their labels and exporting those took 2.2 s of the coordinator's processor time for 720,000 loans, and 21 s for 7.2 million, with peaks of 0.4 and 1.1 GB. That was a test build on 8 busy cores.

## Choices

The options that lost here were reasoned out, and not built.

**The bank's latest date is that of its latest loan.** Its latest snapshot would also serve a bank that lists only matured loans. But then a stale table of loans beside fresh snapshots would count young loans with old labels, in silence. The latest `default_date` would let true labels steer the roster.
A plain maximum would let one mistyped year mature everything, so months with under a tenth of the median month's loans are passed over.

**Months mature whole.** If each loan matured on its own day, a member would learn that day from the nightly rosters, and would have to join again every night. A month counts as over on its 28th, or a weekend at its end would hold it back.

**The towers' loan goes by the customer's key.** The first loan would teach only old rows of new borrowers. The last is more often a default. The draw keeps the loan's month in two more bytes, and a file with no month has the old form and digest.
If that loan goes, the customer is left out. A second draw would spend ε twice, and the old label on another loan would teach noise. A label from before there were dates is given to the chosen loan, since most customers have only one, and the test of staleness notices if that was wrong.

**The gates compare only held-out customers' loans.** The held-out months would add power, but their labels are drawn two months later, so the verdicts would add to what members hear of them.

**A refresh meets `max_auc_drop` with no noise if no loan's risk has changed.** With 300 held-out defaults at ε = 1, the noise alone would fail about one refresh in 450 by its formula, and so over half of all years of nights. The same risks show no fall under any labels, so there is nothing to hide.

**A customer who is erased and added again has no loan in training.** An erasure has no date, so the loans from before it cannot be told from later ones.

## A wrong guess

The tutorial first made its applicants with `tribunal load`, and wrote no notice: that command uses the operator's token, whose calls are no applications.
