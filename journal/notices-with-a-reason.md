# Notices that give a reason

## The problem

A member released a code only if it [stood clear of noise](true-reasons.md). Real tables spread a cause over many correlated columns, so often none did, and the notice said only "Information from MEMBER". On `synth` with 148,000 labels at ε = 1, 80% of notices were vague in that way, and 97% with 5% of defaults.
A member was also asked about declined people of whom it had no record.

Below, "4 / 98" means that 4% of notices were vague, and that 98% of the members' first codes in them were planted causes. `synth` plants none, so it has only the first figure. Each is for up to 200 declined customers and one seed, at ε = 1.

## Choosing a rule

We exported every column's effect and strength, and tried rules for the case in which nothing stands clear. The noise columns share one code, and so do the months of one measure.

| the code that is given then | planted, 150,000 | 60,000 | 30,000 | `synth`, 150,000 |
|---|---|---|---|---|
| none, as before | 4 / 98 | 64 / 100 | 98 / 100 | 26 |
| the one with the largest effect | 0 / 97 | 0 / 91 | not tried | 0 |
| the largest after James and Stein's shrinkage | 0 / 98 | 0 / 96 | 82 / 76 | 0 |
| the largest, weighed by each column's squared strength | 0 / 98 | 0 / 97 | 0 / 64 | 0 |
| **the same, if the member's model has learned something** | 0 / 98 | 0 / 98 | 98 / 100 | 0 |

At 60,000, the largest effect was true in 69% of the cases that it decided, and the weighed one in 91%. At 30,000 no rule was right much more than half the time, so a member must be able to decline.
A model has learned something if one column is stronger than the noise, if all together are, or if it had so many labels that chance can make no column strong.

- **The last test came late.** Without it, a `synth` world that we had not tuned to was 49% vague. Training had shrunk one member's towers, signal and noise alike, so they looked like noise beside the standard error.
- **A fixed limit on all columns together** let members with three columns of pure noise through, and only 241 of 376 reasons were true in a test. The limit now allows for how few they are.
- **`reasons` keeps the strict test.** With the weak one its columns were 88% true in one run, since it also answers for members whose drivers count for nothing.
- **A member with no signal** still gets a tiny adverse driver half the time. We tried leaving out a member below a twentieth of the adverse total, which took vague notices from 9% to 3% with two useless members. But it broke the ranking: 50 of 400 notices in one run named the amount, and not a member that weighed more. So no member is left out.
- **A code for all columns** says only that the row counted against the customer, and is released whenever it did. It is as true as the driver, which was about 85% of the time under any rule.

## As built

From `bench/reasons.py`, on seeds that no rule was tried on, but for the one that is marked. These runs still left out the smallest members. With two useless members and 10 noise columns, ending that took 0 / 100 to 2.5 / 100 at 150,000 (seed 22), and changed nothing at 300,000 (seed 5), or at 100,000 with true labels (seed 7).

| world | customers | noise columns | seed | result |
|---|---|---|---|---|
| `synth`, 200 columns, a fifth absent | 148,000 | | 21 | 0 |
| the same, which prompted the last test | 148,000 | | 12 | 0 |
| planted, two members useless | 150,000 | 32 | 22 | 0 / 100 |
| planted, anchored | 100,000 | 32 | 26 | 0 / 94 |
| planted | 75,000 | 60 | 23 | 57 / 99 |
| planted | 60,000 | 10 | 24 | 0 / 100 |
| planted | 40,000 | 32 | 25 | 99 / 100 |

Small books stay vague, since truth outranks the target. So does `synth` at 148,000 with 5% of defaults and 30% absent, whose members have no more information than the planted world at 30,000: 97%, with a standard error well above the last test's limit.

## Measured again

On new seeds, with no member left out. Each is for up to 150 declined customers.

| world | customers | ε | seeds | results |
|---|---|---|---|---|
| `synth`, 200 columns, a fifth absent | 148,000 | 1 | 101 to 103 | 0, 0, 0 |
| the same with 40 columns, and with 20 | 148,000 | 1 | 104, 105 | 0, 0 |
| planted | 148,000 | 1 | 101 to 103 | 0 / 98.8, 0 / 98.8, 0 / 99.5 |
| planted, two members useless | 148,000 | 1 | 108 | 0.8 / 99.3 |
| planted, 100 noise columns | 148,000 | 1 | 109 | 0 / 100 |
| planted | 100,000 | 1 | 106, 107 | 0 / 99.8, 0 / 95.9 |
| planted | 75,000 | 1 | 106, 107 | 0 / 97.9, 0 / 98.9 |
| planted | 60,000 | 1 | 106, 107 | 0.7 / 97.4, 0.7 / 99.4 |
| planted | 40,000 | 1 | 106, 107 | **92** / 98.6, **99** / 100 |
| planted | 40,000 | 2 | 110 | 0 / 99.8 |
| planted | 20,000 | 3 | 110 | 0 / 98.3 |
| `synth --months 36` | 600,000 | 1 | the default | 0 |
| the tutorial's book after its year, with about 28,000 labels | 50,000 | 1 | two draws | **99**, **91** |
| the same | 50,000 | 3 | one draw | 0 |

No new rule was tried. What a small book lacks is information: the same customers get reasons once their labels are less noisy, and at 30,000 every rule above that named a code was under 90% true.
A rule might still be found for the narrow band from 40,000 to 60,000.

## Small books and idle members

Two faults were left. A member with no signal was named in up to three notices of four, and the tutorial's book was vague throughout. We exported the effects, strengths and drivers of 43 trained clusters, with up to 250 declined customers each, and tried rules on those.
In `synth`, a code counts as true if its measure reflects a hidden factor and the customer is above its median.

**The bank knows what the member cannot.** The heads are refitted to true labels, so towers that have learned only noise get small drivers. An idle member's stayed under about 0.15 log-odds.

| a reason must weigh | notices that name an idle member, in six worlds | reasons in one of the tutorial's notices |
|---|---|---|
| over 0, as before | 9% to 76% | 3.9 |
| 0.1 | 0%, but 12% and 19% in two of 6,000 customers | 3.5 |
| **0.15, or a third of the strongest if that is less, and at least 0.05** | 0% to 2% | 3.2 |
| 0.2 | 0% | 2.9 |

The bound holds for fields and later codes too, which the first attempt had missed. It also makes every code that is given truer, since members with small drivers were the ones that guessed.

**The test of having learned was too hard on narrow members.** It took the luckiest of n columns for √(2 ln n) standard errors, which is 1.7 for four columns where the truth is 1.0, and then raised that by three quarters for being narrow. The tutorial's members have four columns each. Now it is √(2 ln n) − 0.8, with no surcharge, and must come to under 0.105 log-odds. A column's effect is weighed by the cube of its strength, which gained up to three points over the square.

| world | columns a member | before | the bound alone | **both** | always give a code |
|---|---|---|---|---|---|
| the tutorial's book, four draws | 4 | 99 to 100 | 94 to 97 | **0 / 100** | 0 / 100 |
| `synth`, 250,000, members know a third to two thirds | 40 | 23 | 21 | **0 / 99** | 0 / 99 |
| planted, 150,000, the same | 40 | 33 / 100 | 30 / 100 | **0 / 100** | 0 / 100 |
| planted, 10,000 to 25,000, four draws | 4 | 97 to 100 | 64 to 95 | **0 / 92 to 99** | the same |
| the same with one real column, three draws | 2 to 4 | 99 to 100 | 78 to 98 | **0 / 82, 90, 93** | the same |
| planted, 32,000 and 36,000 | 8 | 83 / 100, 93 / 86 | 80, 89 | **0 / 100, 0 / 93** | the same |
| planted, 12,000 to 25,000, three draws | 8 | 98 to 100 | 96 | **96 / 100** | 0 / 77 to 90 |
| planted, anchored, 25,000 | 10 | 89 / 86 | 86 / 88 | **86 / 88** | 0 / 90 |
| planted, 30,000 and 40,000, three draws | 40 | 87 to 97 | 80 to 96 | **80 to 96 / 97 to 100** | 0 / 87 to 91 |
| planted, 75,000, two draws | 68 | 47, 80 | 39, 76 | **39 / 96, 76 / 95** | 0 / 96, 0 / 82 |
| planted, 148,000, two members idle, two draws | 40 | 0 / 99, 4 / 95 | 0 / 99, 0 / 95 | **0 / 99, 0 / 95** | the same |

- **Our first constants were too bold.** With 0.6 and 0.125, a new seed at 75,000 customers gave 82%. So wide members now have about the limit that they had before.
- **Two of the 32 planted worlds are still under 90%.** In one, noise columns outweighed the only real one. In the other a member named the bystander, which is correlated with its strongest cause, and it did so before too. Neither shows in anything that the member can see.
- **The tutorial is near the limit.** The standard error rests on the default rate that the noisy labels show. By our estimate about one first training in fifty lands above the limit, and is vague as before. After the tutorial's year there are more labels.
- **Many columns with few labels stay vague**, since always giving a code was under 90% true in about half of those worlds. That includes the tests' book of 6,000 customers.

On new seeds, `bench/reasons.py` then gave these. The 96.7% is 96.8% under release 7.0.0, and is the bystander again.

| customers | columns a member | seed | result |
|---|---|---|---|
| 148,000 | 40 | 305 | 0 / 96.7 |
| 100,000 | 40 | 304 | 0 / 100 |
| 75,000 | 40 | 306 | 0 / 94.4 |
| 75,000 | 68 | 302 | 84 / 96.3 |
| 60,000 | 40 | 301 | 0 / 95.3 |
| 60,000 | 18 | 307 | 0 / 99.6 |
| 40,000 | 40 | 308 | 100 / 99.1 |
| 36,000 | 8 | 303 | 0 / 99.8 |

## Who holds a record

The log has each member's values, and values other than its blank prove a record. But rounding gives some real records the blank too.

| option | verdict |
|---|---|
| Ask only where the values differ. | A stranger's notice could then say only "The record at MEMBER, or the lack of one". |
| Seal who holds a record with the alerts, as the anchored layer does. | It changes every bundle and receipt under the panels. |
| Keep each member's bitmap of records. | Reading it needs the roster, which is gigabytes. |
| **List the records that look blank**, by eight bytes of their keys. | Chosen. It goes with the members' tables of its version, so an erasure needs nothing more. |

Where the list is gone or too long, or the customer was added since, the member is not asked, and the notice says that it cannot tell.
