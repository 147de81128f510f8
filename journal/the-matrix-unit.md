# Towers on the matrix unit

**Problem.** Training and sealing spend most of their time in [the towers' first layer](integer-towers.md), a product of bytes and 16-bit weights. With AVX-512 VNNI a core does at most 64 such products a cycle, and our kernel was near that.
Recent Intel servers also have a matrix unit, AMX, which does 1,024 products of bytes a cycle.

**Options.**

| | verdict |
|---|---|
| Weights of 8 bits | It would change every model, and every processor would have to round as coarsely to keep the same bits. Not built. |
| bfloat16 on the unit | No other processor gives its bits. Not built. |
| **Two products, with each weight's high and low byte** | The sums are exact, so the bits stay. The limit is 512 a cycle. |

**What each change gained.** One member with 551 inputs and seven towers, steps of 4,096 rows, on one thread. These are nanoseconds of processor time a row, as the median of 150 steps, in the best and the worst of three alternating runs on a machine at a load over 100.
Every run ended with the same checkpoint.

| | forward | backward | seal |
|---|---|---|---|
| VNNI | 1,262 to 1,424 | 1,537 to 1,906 | 1,216 to 1,289 |
| the matrix unit | 650 to 760 | 930 to 1,330 | 610 to 655 |
| the second layer's gradient as a row, and not a column | 637 to 646 | 812 to 851 | 597 to 606 |
| the optimiser, the activations and the rounding in wide registers | 626 to 682 | 778 to 842 | 465 to 498 |

The last two rows are from a calmer minute. In a busier one the same builds took up to 1,114 and 1,235 going backward.

**What gained nothing.**
- Prefetching the weights, and loading them without the hint that they will not be reused.
- BLAKE3's plain hash in place of its stream, for the dithers. They still cost 160 ns a row.

**What stops it.** Each product now takes about 250 ns a row, where the unit alone would need 100. The profile has most of that in the loads of tiles: the weights are 258 KB, so each band of 32 rows reads them from the second-level cache.
The rest of a step is spread over the second layer, the dithers, and clearing and copying. The heads take 570 ns a row at the coordinator, and have not been touched.

**The price** is a third kernel with `unsafe` in it, in assembly, since Rust's AMX intrinsics are not stable. A processor or a kernel without AMX uses the others, and one test holds them all to a scalar loop.
