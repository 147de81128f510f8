# What the seeded schedules missed

## The problem

Testers (models) found [E1](bugs/6-E1-a-second-return-lost-members-rows.md), [E3](bugs/6-E3-a-stale-export-discarded-updates.md), [A2](bugs/6-A2-a-replaced-row-came-back-after-an-erasure.md) and [E4](bugs/6-E4-withdrawal-by-the-bank-ends-a-replay.md) with no fault at all, in code that 2,000 schedules had passed.
Those had no withdrawals. Their tables had no cells, were never stale, and were told what they contained, so the shipped check of a table never ran.

## The options

| option | outcome |
|---|---|
| More acts in the existing schedules | Rejected. Every seed would tell another story, and the old ones would be lost. |
| The same seeds again, with a quarter of the rows as withdrawals | Built, for 250 seeds. They found nothing. |
| Nights with real files and no faults | Built, for 100 seeds of 40 acts (`schedules/exports.rs`). Changes do not overlap, so the oracle knows each answer's very cell. A fresh table that halts for no documented reason fails too. |

## With each fix taken out

| bug | schedules that fail | the shortest story |
|---|---|---|
| E1 | 3 | Erase, add, withdraw, a night, add again. The member has no record. |
| E3 | 54 | Add, a night whose table has the row, and one whose stale table states nothing. The customer is gone. |
| A2 | 8 | Update, erase, add, a night on the old table. The replaced row is served. |

With the fixes in, they found nothing new. Their first two failures were the oracle's: it did not know that a withheld row of the bank's leaves a customer unknown, or that a withdrawal takes one off the roster.

E4 is out of their reach. Alerts are in the coordinator, and these schedules have only a stand-in for that. It has its tests on real processes.
