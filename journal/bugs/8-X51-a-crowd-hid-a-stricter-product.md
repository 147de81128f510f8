# X51. A crowd excused customers whom a product would have declined

A tester, a model, found it in 7.0.0.

**Trigger.** With two products, payroll made 600 of 10,000 customers look safer. Some declines became approvals with no alert.

**Cause.** The excuse counted each other member as their median, which hides one or two who find the customer risky.

**Fix.** `crowds::risk_without` asks the heads. With the fall added back to the member's own panels, every panel must meet the strictest cut-off. The panels that lack the member then approve, so the answer does whatever it sends.

**A wrong step.** At first that test replaced the medians. The whole suite then showed that only 69% of crafted lies after a poisoned training were noticed in the plain network, where 95% must be. A crowd now excuses only those who pass both tests.

The lab's twin of a cluster also disagreed with it on 14 alerts. We first blamed the crowd, and then the rises that earlier lies leave behind, and both were wrong. An earlier lie had given strangers a record, so their empty rows set no peak (X65), and the twin forgot earlier lies. It now remembers them, and must still match exactly.

**Cost.** One scoring for each leap in a crowd, and a copy of each shard's embeddings while it is examined.

**Test.** `alerts::edges::a_loose_crowd_excuses_nobody_whom_the_leap_turns_into_an_approval`.
