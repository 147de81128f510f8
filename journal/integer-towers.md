# Integer towers

This entry was written after the change, from its commits and [the measurements](one-machine.md#training). The steps were not timed one by one.

## The problem
On 8 cores we trained at 59% of the rate of a plain PyTorch split network, where the target is 100%. A member's seven towers have 224 hidden units to its 128,
so a row costs us more. A profile had 73% of processor time in [the float kernel](matrix-kernel.md), and only about 5 of the 8 cores busy.
Even with no waiting we would have reached about 90%, so the arithmetic itself had to get cheaper.

## What we did
- **The first layer is in integers** (`534bada`). A table already holds [a byte a cell](ingest.md), which we had been turning into floats. Now the bytes are multiplied by
  weights rounded to 16 bits, two products to a lane, and the weights' gradient is made the same way. Each column has its own scale, so no tower's result depends on another's.
  The sums are exact, so every processor still gives the same bits.
- **Operands stay in cache** (`29762d3`). Inputs are widened 48 rows at a time, and not a whole block at once.
- **Learners get more threads** (`29762d3`, `e389ae7`). Members finish a step at different times, and then all wait for the heads. Held to a share of one machine's cores, they left a
  third of them idle. On a local cluster each learner now has up to eight.
- **The optimiser is vectorised** (`e389ae7`).

| thousand rows a second, on a quiet machine | three rounds |
|---|---|
| floats | 130, 119, 122 |
| **integers, with the other changes** | **169, 173, 169** |
| PyTorch | 153, 173, 159 |

The lead over PyTorch is no larger than the noise. On all 32 cores the gain is smaller: 13.4 s of training became 12.3 s, in one run each.

## The price
There is a second kernel with `unsafe` in it. And whoever recomputes an embedding must round the weights as we do, or one now and then lands on the next byte.
[The Python example](../clients/python/examples/reproduce.py) shows how.

## What failed
- Twice its share of cores for each trainer, and all of them for the coordinator, was the first try at the idle time. It lasted one commit.
- The compiler split the plain multiply-and-add instruction into two slower ones, so we use the saturating one. Nothing saturates.
- A masked store is slow on AMD, so the usual widths go without.
