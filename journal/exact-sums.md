# Exact sums, and training across workers

Towers with one output have since moved to [bytes](training-in-bytes.md).

## The problem

A member's workers must each hold only their own rows, and the digest must not depend on how many there are. Floats add differently in another order, so a step's gradient was summed in 16 parts, cut by position in the step. Those parts have rows from every worker.

## Options

| | verdict |
|---|---|
| Send each step's rows to one worker | Every worker would need the whole table. |
| Slices that the plan fixes by key, each summed in floats and then turned into 64-bit fixed point | This was the design, and a prototype gave one digest for 1 to 8 workers. But the slices must outnumber the workers, and each clears and converts a whole gradient. With 64 of them a step of 2,000 rows has 31 rows a slice, for 123,000 weights. Not built. |
| **Round what each row adds** | The first layer's kernel already summed integers, but chose a scale for each block from its own rows. With one scale for the step, the sum is exact whatever the grouping. No slices are needed. |
| The same in 64 bits | Twice the bytes in each thread's cache and on the wire, for precision that the gradients do not arrive with. Not built. |

## How it works

`model/sums.rs` bounds each sum from the step's gradients and the weights, and takes the largest scale at which it fits 32 bits. So no row, and nothing that the bank or another member sends, can overflow one. A scale follows from its own tower alone, which keeps the panels apart.

In a step of 32,768 rows an average row gets about 500 counts. The tests hold the result to within 0.2% of the gradient in floats, where the wire's bfloat16 rounds each value by up to 0.4%. The largest step that a charter allows leaves 15 counts, and the worst case there is held to 4%.

Since a row of zeros now adds exactly nothing, it is skipped. At ε = 1 the bank rounds about a quarter of a member's gradients to zero.

| ns a row going backward, with the optimiser: one thread of a busy Zen 5, the median of 100 steps, two runs and six | floats | exact |
|---|---|---|
| 551 inputs, steps of 4,096 | 1,043 to 1,342 | 781 to 1,106 |
| 551 inputs, steps of 256 | 1,157 to 1,548 | 1,170 to 1,708 |
| 55 inputs, steps of 2,000 | 182 to 236 | 178 to 247 |

The ranges overlap, and only the first row suggests a gain. A quarter of the rows had zero gradients. We did not time the skipping by itself.

## Across workers

The trainer keeps the weights, the optimiser and its place in the commit protocol. In each step it sends every worker the rounded towers and its rows, and gets their embeddings. It then sends the scales and their gradients, and gets the sums. That is 6 bytes a weight for each worker, so workers gain only when steps are large.

- **Rows are dealt in ranges, by threads, once a term.** A worker loads its range during the ingest call, which is the one that may take as long as a table is large.
- **A lost worker ends the term.** Workers keep nothing between steps, so the trainer could deal again and repeat the step. That would be a second way to recover. A worker that has ended three of a run's terms is left out, and with none left the trainer holds the rows itself.
- **The trainer no longer loads its table** when it has workers. They embed the refit's rows too. Only the bank's lesson maps the shards with its million rows.
- That took away the check by which a term found a damaged shard. A worker would have failed on it in every term. So a resumed term has the workers read every shard back first.

A slow worker slows every step, since its rows are on no other disk.

## The lesson

The bank's [pass on the true labels](true-labels.md) took 3.4 s of one thread for 2 million rows of 55 inputs. About half of that was not in the towers but in their seven straight lines, which ran one after another, fetched each row from several arrays, and took a sigmoid at a time.
Now each line has its rows packed together and a thread of its own, and sorting an epoch is parallel. The same bits take 2.5 s of processor, and the lines no longer hold up the other threads.

It cannot overlap the training, because it needs the others' frozen values, nor the seal, whose contents name its towers.

## Figures

Release builds of `6a0b5f81` and `825ecff4` took turns on a quiet virtual Zen 3 with 32 cores, which has AVX2 and no VNNI. The second also has shards and the new ingest, so only training and the refit's stage speak of this entry. Every run is listed.

| no workers | before | after |
|---|---|---|
| **400,000 × 2,000 on 8 cores, in steps of 4,096:** thousand rows a second | 190, 159, 181 | 188, 180, 193 |
| the same for `bench/pytorch_split.py 1` | 170, 174, 189 | |
| the refit's stage, with the lesson, s | 9.0, 9.0, 8.5 | 6.9, 6.6, 6.4 |
| AUC | .8082 | .8078 |
| **2 million × 200 on 32 cores:** ingest, s | 2.0, 2.3, 2.2 | 2.7, 3.1, 2.9 |
| training | 7.3, 8.0, 7.4 | 6.9, 7.3, 6.7 |
| the refit's stage | 6.9, 6.8, 6.8 | 5.6, 5.2, 5.6 |
| sealing | 1.9, 1.9, 1.8 | 3.0, 3.3, 3.1 |
| in all | 18.2, 19.3, 18.5 | 18.4, 19.2, 18.5 |
| AUC | .8019 | .8022 |

- **Twice PyTorch is missed**, at 1.08 times. A row costs us 2.4 times its multiplications. [An older profile](one-machine.md#training) had the first layer alone at 48% of the eight cores, so on AVX2 twice would leave no time for anything else.
- **The first training is no quicker.** The lesson and the steps gave back about 1.9 s, and ingest and sealing took as much. We did not time 4.0.0's stages, so that the lesson is the whole of its 5 s is still an inference.
- **Eight cores are 4.0 times as fast as one**, and not 5. `bench/cores.sh 400000 1` took 80.7 and 20.3 s, where it had taken 89.4 and 20.9. A refit took 25.8 and 5.6 s, which is 4.6 times where it had been 5.6.
  A step of 2,280 rows takes 43 ms on one core and 10.7 on eight. We suspect the threads that each step wakes in turn, and have no profile.

`bench/workers.py --workers 1 8 --set learning.step_rows=32768 --set learning.epochs=2` has one member of 4 million × 400, and two cores for each worker. It ran once, and the digests agreed.

| seconds | ingest | training | refit | sealing | in all |
|---|---|---|---|---|---|
| 1 worker | 18.0 | 9.6 | 3.1 | 8.0 | 38.9 |
| 8 workers | 9.4 | 5.5 | 2.7 | 4.3 | 22.0 |
| 8 workers, in one epoch of the default steps of 3,800 rows | 7.3 | 5.7 | 2.8 | 3.7 | 19.6 |

**That is 1.8 times, where the target is 4.5**, and 1.7 for the steps alone. A large step took 41 ms with one worker and 24 with eight, so about 21 ms of it does not shrink.
That is the heads, the exchange with the workers and the optimiser, which all wait for each other, and perhaps the narrow members. We have not measured their shares.
