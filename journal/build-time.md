# A quicker release build

**The problem.** The README's first command takes about 50 minutes of processor, and the aim was half of that. The program has 72 MB of code. No function stands out: the largest family, one of MessagePack's decoders, is 1.1 MB in 247 copies.
The last crate took four times as long as any other, since an `async fn` is compiled by whoever awaits it, and it awaits every role.

Four builds of `a51b3b8f` ran side by side from nothing, once, on 32 virtual cores. Three then took turns twice in `RATE=100000 bench/number.sh`, where none had a late answer.

| | minutes of processor | MB | first night, s | p99, ms |
|---|---|---|---|---|
| **as shipped** | 57 | 119 | 12.0, 12.2 | 19, 15 |
| each role's future boxed, and so compiled in its own crate | 55 | 124 | | |
| that, with no link-time optimisation, and five crates of commands optimised for size | 48 | 121 | 12.6, 12.2 | 14, 15 |
| and twelve more crates that mostly wait | 43 | 110 | 12.3, 12.7 | 17, 19 |

**We kept none.** The best saves a quarter, and its cost to a saturated gateway, `score --all` and the notices is unknown. Our one comparison of a gateway's rate ran out of its time, and printed nothing.
To halve the build, Arrow's kernels and the many copies of each decoder and task would have to shrink.
