# Training in bytes

## The problem

Training did 1.05 times the rows a second of `bench/pytorch_split.py` on a Zen 3, where the aim is 2. [Workers and cores](a-nights-waits.md) also shortened a step less than they should.

**The roofline.** At 2,000 features the five members have 2,757 inputs, and 224 units each. A row costs 618,000 products going forward, and about 500,000 going back, since a quarter of the rounded gradients are zero.

| products a cycle, and thousand cycles a row | AVX2 | VNNI |
|---|---|---|
| 16 bits | 32, and 35 | 64, and 17 |
| bytes | 57, and 20 | 128, and 9 |

**The timeline.** We sampled all processes on 8 cores. The products were 38% of the busy time, switching and waking threads 21%, the second layer and the optimiser 9%, copying and clearing 5%, decoding 4% and the dithers 3%.
Only 4.4 cores were busy. `perf` makes a switch dearer, so it overstates both that and the idling. Members did nothing while the heads ran, and the coordinator picked the next step's rows before it sent this one's gradients.

## The arithmetic

`model/coarse.rs` trains towers with one output, which is the default. `rich` towers keep [the earlier sums](exact-sums.md). Sealing keeps 16 bits, so stored towers give the values that they gave.

- **AVX2 gains from bytes only if sums stay in 16 bits for a while.** Widening each product takes as many multiplications as 16-bit weights do. So 16 products share a *chain*, whose weights' sizes add up to at most 255. That is 18 instructions where there were 32. Every processor rounds this way, and gets the same sums.
- **A unit's scale follows from its fullest chain.** Trained weights peak at 5 to 15 times their root mean square, so a limit of 15 on each would have left a typical weight one to three counts.
- **Going back, one slope is rounded for each tower, and not one for each unit.** The second layer's weight is the same for all rows, so it multiplies the sum afterwards. An average slope gets up to 12 counts, with a dither so that small ones still count. A chain that would overflow ends early.
- **No hidden value is kept.** A unit that is on is linear, so the second layer's gradient follows from the first layer's sums. A row keeps a byte for each unit, where it kept a float.
- All of a member's towers use one dither. Otherwise rounding would drive them apart, and they would show the bank more.

| ns a row on one thread, 551 inputs, steps of 4,096; best and worst of three medians | forward | backward | heads |
|---|---|---|---|
| VNNI, before | 998 to 1,223 | 1,016 to 1,205 | 323 to 389 |
| VNNI, after | 521 to 641 | 478 to 565 | 183 to 203 |
| AVX2 on the same Zen 5, before | 1,714 to 3,152 | 1,604 to 3,033 | 321 to 415 |
| AVX2, after | 1,079 to 1,266 | 1,003 to 1,179 | 195 to 215 |

Forward and the heads each include about 120 ns for the dithers. The heads gained by going through columns, with the same bits.

### Accuracy

Each pair of trainings ran in one process, with the same seed, noise and split, and a third held out. Inputs were normal scores and one-hot groups made by a script. This is the served risk's AUC.

| | pairs | 16 bits | bytes | difference, with its standard error |
|---|---|---|---|---|
| Taiwan | 12 | .7520 | .7517 | -.0003 ± .0003 |
| without label noise | 12 | .7561 | .7560 | -.0000 ± .0001 |
| anchored | 12 | .7759 | .7761 | +.0002 ± .0002 |
| `synth`, 200,000 × 200 | 12 | .7905 | .7906 | +.0001 ± .0002 |
| without label noise | 12 | .8005 | .8006 | +.0001 ± .0001 |
| anchored | 12 | .7952 | .7954 | +.0002 ± .0001 |
| with 1% of defaults | 48 | .7791 | .7789 | -.0003 ± .0005 |
| `synth`, 100,000 × 2,000 | 6 | .7810 | .7815 | +.0006 ± .0004 |

With 1% of defaults the first 12 pairs gave -.0011 ± .0010, which is why we ran 36 more.

## The waits

These change no bit. Only the sort was timed by itself.

- Trainers and workers decode the next step's rows, and hash their dithers, while this step waits for its gradients (`model/loader.rs`). The coordinator prepares its side a step ahead too.
- The heads wake no thread for a step of 4,096 rows.
- The lesson loads its next round while the towers take this one.
- An epoch is sorted by buckets: 15 ms for 400,000 rows on one thread, where it took 37. That costs up to 24 MB.

## Figures

These are from 8 cores of a virtual Zen 5 whose other cores were overloaded, without link-time optimisation. The builds took turns.

| | `16679f11` | after |
|---|---|---|
| **as in `bench/training.sh`**, thousand rows a second; PyTorch did 169, 166, 185 | 301, 305, 300 | 487, 482, 404 |
| the refit's stage in those runs, s | 2.7, 3.2, 2.8 | 2.0, 1.9, 2.1 |
| **400,000 × 1,000**, once: a training on 1 core, and on 8, s | not run, 12.2 | 40.2, 9.9 |
| its steps alone | not run, 7.2 | 17.4, 4.6 |
| **`bench/workers.py`**, 1.5 million × 400, once: a training with 1 worker of one core, and with 4, s | 32.1, 14.0 | 21.3, 10.8 |
| its steps alone, of 32,768 rows | 8.5, 4.5 | 4.3, 3.1 |

**Steps are 1.6 times as quick.** That is 2.9 times PyTorch here, but the old build already did 1.8 times on this processor, against conda-forge's PyTorch. The same gain on the Zen 3 would make only 1.7. The later build also has a newer ingest.

**The ratios for cores and workers are missed.** Making the part that they share cheaper lowers them. Eight cores are 4.1 times as fast as one. We had too few free cores to time eight workers.

## What stops the rest

**Workers.** With four of them the wide member's workers took 22% of the eight cores, and its trainer 4%. The coordinator and the two narrow members, which have no workers, took 28%. Nearly a third of that is one BLAKE3 hash for each row's dithers.
A cheaper hash would give every customer a second dither, which a receiver could average with the first.

**Cores.** The products are now a fifth of the eight cores' time, and idling nearly as much. Waking threads takes a tenth. Turning a block's inputs and adding to each thread's sums take 7%, and seem to wait for other cores' caches.

| not built | why |
|---|---|
| Skipping inputs that selection has dropped | At the end over 99% of them still had a weight in some tower. |
| A first layer that the towers share | It would learn from panels that seat a poisoner. They share only the decoding, the dithers and the turned inputs. |
| Bytes on [the matrix unit](the-matrix-unit.md) | We had no such processor to test on. One now trains with VNNI, which may be no quicker than it was, and still seals on the unit. |

## What failed

- With intrinsics the compiler copied every sum in every turn: 37 instructions for AVX2's inner loop, and 25 with the addition in assembly.
- Two threads for each trainer gave 5.0 s of steps, four 7.2 and eight 5.7, in single noisy runs. The lesson nearly doubled with two, so eight stayed.
