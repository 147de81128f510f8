# The matrix kernel

This is the kernel for floats. The towers' first layer has since moved to [integers](integer-towers.md).

A member's first layer is 400 × 224, forward and again for the weights' gradient. To match PyTorch we needed well above
50 GFLOP/s a core, with the same bits on every processor and no `target-cpu` flag.

## What we tried
One core of a Xeon with AVX-512, on a busy shared machine: single runs were up to twice as slow, so these are the best of
three to six medians, and the first row is one run. Times are nanoseconds a row, from

    RAYON_NUM_THREADS=1 cargo run --release -p model --example speed

| kernel | 96 × 400 × 224 alone, GFLOP/s | towers, embed | towers, step | heads, step | risks, 1 row | risks, 1,000 rows |
|---|---|---|---|---|---|---|
| safe Rust tiles, left to the compiler to vectorise | not timed | 7,268 | 15,292 | 5,096 | 2,588 | 2,369 |
| `matrixmultiply` 0.3.11 | 139 forward, 154 gradient | 1,688 | 3,848 | 1,946 | 10,331 | 499 |
| **our tiles, with explicit registers** | 173, 172 | 1,374 | 3,753 | 1,200 | 2,304 | 347 |

Our AVX2 path runs the product at 85 GFLOP/s on the same core. Counting only the first layer's arithmetic, a whole
training step reaches 95 to 100 GFLOP/s: 270,000 rows a second for each core of a member.

## Why our own
It is a narrower win than we expected. The prototype measured `matrixmultiply` at 50 GFLOP/s, but the current release has
an AVX-512 kernel, and trains towers as fast as we do. We keep ours for two reasons.

- **The bits are ours to promise.** Each result is one chain of fused multiply-adds in order of depth, whatever the tile or
  register. A test compares every instruction set with a scalar loop. A library may change its order of additions in any release.
- **Heads are tiny** (12 × 32, then 32 × 1), and the library packs its operands on every call. That costs 1.6 times as
  much in a training step, and over 4 times as much for a lone request.

The price is one module of `unsafe`, whose bounds are checked once for each product.

## The rest of determinism
A step's rows are summed in at most 16 shards, whose size follows from the row count alone, and the shards are added in order.
So a backward pass uses at most 16 threads. The towers' activation needs only a square root and a division, which every
processor rounds alike; `exp`, `ln` and powers come from `libm`.

## Wrong guesses and misses
- We thought that fixed-size arrays under `#[target_feature]` would vectorise by themselves. The compiler mixed register widths,
  kept bounds checks, and reached 25 GFLOP/s.
- We aimed for 0.5 µs a row in the heads. Batches of ten reach it. A lone row takes 2.3 µs, because a chain must wait for each link.

The example `speed` has since been deleted. Commit `ef536b1` has it.
