# How many rows in a step

**Problem.** A step is [one round trip](one-round-trip-a-step.md), and members idle through it. Larger steps wait less, but make
fewer updates. The size is the charter's `learning.step_rows`, so every option is a setting.

`tools/lab/examples/step_size.rs`, in commit 74d337d, has the commands. The world has 900,000 labelled customers and 200 features, and is read three
times at ε = 1. Four trainers sit behind relays that add 20 ms to a round trip. AUC is that of the served answers for 100,804
held-out customers.

| rows a step | steps | round trips alone | training | AUC | certified |
|---|---|---|---|---|---|
| 1,024 | 2,635 | 52.7 s | 74.6 s | .8095 | 67.5% |
| 4,096 | 659 | 13.2 s | 28.6 s | .8110 | 67.4% |
| 16,384 | 165 | 3.3 s | 14.7 s | .8112 | 67.2% |
| 65,536 | 42 | 0.8 s | 4.2 s | .8101 | 65.4% |

Each is one run with one seed. The times come from a very busy shared machine, and show only the trend. The AUCs do not depend on it.

**Choice.** The default stays: aim for 1,000 steps, of at most 16,384 rows. Small steps lose twice, in time and in AUC. At 42 steps,
AUC and the certified share both begin to fall.

The limit has since [risen to 32,768 rows](a-shorter-night.md#the-third-round), which matters only beyond 16 million labelled customers.

**A wrong guess.** We expected more steps to be better, as they were at 4 million rows, where 245 lost .001 against 1,000
([learning defaults](learning-defaults.md)). Here 165 did as well as 659. The default's 1,000 round trips cost 20 s, which is not
worth tuning on one seed.

The example `step_size` has since been deleted. Commit `74d337d` has it.
