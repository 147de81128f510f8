# Explaining a decision

The figures come from `bench/reasons.py`, which read the stores as they were laid out in `9cd4707`, and runs only there.

300,000 customers, 40 columns a member, ε = 1. Each member has three linear causes, a U-shaped one, a category, a null that matters, and a
bystander correlated with the strongest cause. Two members share an interaction. Figures are for 300 declined customers, as means of three seeds.

## Members

Shapley values over embeddings need an "average" embedding, which a version does not hold, and 32 passes through the heads. But the panels
already are the model with and without each member, so we fit a sum to them. Their lean is taken off first: it nearly cancels among ten
panels, but not among the four of a degraded answer. The drivers correlated 0.93 with the planted effects. The first was the right member
80% of the time, among five equally strong. We did not measure Shapley values. [The drivers have since changed](monotone-heads.md#drivers-that-agree-with-the-reasons).

## Columns

**What must the bank hand over?** We expected to need a gradient for each customer. That would depend on the other members' embeddings,
would tell the member who was declined, and could not be had for a past version without the answer's receipt. It proved no better than
one set of slopes for everyone, computed from the heads alone, because trained heads are nearly sums over their members.

| the member is given | method | first is right | causes among the four |
|---|---|---|---|
| the heads, and the others' embeddings | swap with peers | 86.6% | 95.6% |
| slopes at this customer | swap with peers | 86.8% | 95.6% |
| slopes averaged over real customers | swap with peers | 86.9% | 95.5% |
| **slopes averaged over random embeddings** | **swap with peers** | **86.8%** | **95.6%** |
| the same | gradient × input | 70.6% | 96.0% |
| the same | blank the column's inputs | 83.1% | 95.9% |
| the same | Shapley values, 64 orders | 88.1% | 95.9% |
| `tribunal reasons` itself | | 86.7% | 95.6% |

A cause is a planted effect above 0.2 log-odds. All methods find the same ones, and differ in their order. Shapley values rank a point better
than swapping. We chose swapping because a notice can say what it means, and it needs no random orders. Slopes that are the same for all
cannot show an effect that exists only between two members. That even the heads did no better suggests that they had hardly learned ours.

Many customers have fewer than four causes at one member, so only 62% of the columns named were truly adverse. Among those above 0.1 log-odds
it was 98%, and they held 93% of the causes. We printed the figures and set no threshold, since with hundreds of correlated columns all may be small. [There is one now](true-reasons.md).

## Slopes that give no label away

The slopes first came from the refitted heads, which have seen true labels. We took an average over the whole refit to be harmless. It is not, because a member chooses
its embeddings: one that set each of its values for one customer alone read 28 of 28 chosen labels from the signs.

Noise on the slopes would need a bound on one customer's influence through the whole refit, and would spend ε on every version. Instead the slopes now come from the heads
that the towers trained through, which have met only noisy labels. With `scores` that head is a fixed sum, so the slopes are constants. The test changes half of the true labels under
a stored draw and requires the same slopes to the bit, which rules out every attack and not only this one.

It cost nothing that we can measure. These are `tribunal reasons` on the planted data above, for seed 1:

| slopes from | `scores`: first is right, causes among the four | `rich`: the same |
|---|---|---|
| the refitted heads | 79.1%, 86.0% | 83.9%, 93.5% |
| the training heads | 79.2%, 86.0% | 83.8%, 93.3% |
| **the training heads, on unrounded values** | **79.7%, 87.7%** | **86.1%, 94.5%** |

The last row mends something that the test of planted causes found: a column can count against a customer without moving their rounded value to another level, and it was then left out.
The price is more small and false reasons. With `scores`, the share of named columns that were truly adverse fell from 60% to 55%.

## The snapshot

A run's table used to be deleted when the run ended. Checking today's file against the sealed embedding would cost no room, but could only
refuse once the file had changed, which it does nightly. So the table and the roster now stay with the version: 16 GB a member at full size.

## One ranked notice

Five lists of four columns, with values, are no notice, and the bank could not be given them. So each member releases codes of its own, and the bank merges them. We chose between these by argument, and did not measure how often their orders differ.

| what a member releases | verdict |
|---|---|
| Codes with their effects in log-odds | It ranks best. But an effect is a fine-grained function of a value, and a member could inflate its own. |
| Codes in no order | The bank could not tell a member's main reason from its noise. |
| **Codes in order** | The nth weighs an nth of the member's driver, which the bank has already. A member with one overwhelming reason may get its second placed too high. |

A code's effect is the sum of its columns' effects, with their signs. Six months of late payments share one effect, and would each lose to a lone column. Summing only the adverse ones would favour large groups of noise.
