# What the fixes of 6.0.0 cost

Each bug's own entry says what its fix refuses or withholds. This page has the times. They are from release builds on one quiet machine of 32 cores, with 5.0.0 and the new code run alternately, three times each. Every run is given.

The runs of updates and of a gateway's death compare 536c4d53 with e791021d. The host was short of processors for 3, 51 and 12 s in all in 5.0.0's runs, and for 5, 106 and 3 s in the new code's.

## Updates

[K11's fix](bugs/6-K11-two-bodies-under-one-id.md) claims a submission's ID in the store first, [K6's](bugs/6-K6-a-loss-while-the-gateways-are-away.md) waits for a gateway's disk, and [K22's](bugs/6-K22-a-folder-out-of-listings.md) follows each put to S3 with a listing. Times are p50/p99 in ms, from `bench/fresh.sh`.

With `FEED="50 5000" BULK= FEATURES=200 RUN_SECONDS=8`, on a folder, where no submission failed:

| rows a second | | 5.0.0 | 6.0.0 |
|---|---|---|---|
| 50 | durable | 5/10, 8/13, 9/14 | 46/68, 44/64, 46/70 |
| | served | 149/284, 153/293, 147/293 | 159/303, 159/299, 160/306 |
| 5,000 | durable | 18/118, 17/80, 20/100 | 57/160, 63/144, 56/156 |
| | served | 109/190, 109/161, 118/200 | 129/211, 131/199, 127/195 |

With `RUN_SECONDS=10 STORE_MS="10 140"` and the rest the same, on a slow S3 server:

| rows a second | | 5.0.0 | 6.0.0 |
|---|---|---|---|
| 50 | durable | 244/467, 220/438, 240/396 | 787/1291, 855/1397, 837/1394 |
| | served | 626/1066, 640/1163, 603/1046 | 1121/1827, 1164/1644, 1138/1640 |
| 5,000 | durable | 238/445, 243/436, 274/431 | 835/1509, 904/1261, 903/1438 |
| | served | 559/796, 577/831, 595/857 | 1078/1591, 1134/1512, 1180/1736 |
| | failed, of 50,000 | 0, 0, 0 | 19,380, 20,335, 21,803 |

The generator sheds such submissions itself, at its cap of 3,000 under way. [A higher cap does not help](bugs/6-S40-garage-walks-deleted-names.md#the-failures-on-slow-s3).

## A gateway's death, and a night

In `bench/number.sh`, no answer was late in any run.

| | 5.0.0 | 6.0.0 |
|---|---|---|
| p99, ms | 9.2, 13.5, 12.0 | 9.0, 26.1, 9.8 |
| p99 in the worst 10 s | 13.9, 20.8, 22.9 | 14.4, 53.0, 24.3 |
| the first night, s | 9.9, 10.9, 9.8 | 10.2, 11.0, 9.7 |
| the surviving gateway's peak, MB | 394, 348, 408 | 451, 412, 440 |

## What the later fixes added

We also measured after the fixes to K1 and K11, and before those to K39 and W10. These are medians. The difference between the last two columns is what K6's wait, K22's listing and the other later fixes cost together. That in an answer's p99 is within the runs' spread.

| | 5.0.0, then | new code, then | 6.0.0 |
|---|---|---|---|
| durable on a folder at 50 a second, p50 in ms | 6 | 12 | 46 |
| the same at 5,000 | 18 | 25 | 57 |
| the same at 20,000 | 80 | 110 | not run |
| failed there, of 160,000 | 10,648 | 16,175 | not run |
| durable on slow S3 at 5,000, p50 in ms | 250 | 657 | 903 |
| served there, p99 in ms | 857 | 1,141 | 1,591 |
| failed there, of 50,000 | 0 | 12,850 | 20,335 |
| an answer's p99 while a gateway is killed, ms | 10.6 | 11.7 | 9.8 |

## A site's loss

[K1's fix](bugs/6-K1-a-lost-site-took-answered-decisions.md) first had every answer wait for the store while a site was away. At 5,000 a second, 37,378, 40,835 and 41,921 of 55,106 requests were then missed in the first 10 s, and 65,173, 62,167 and 65,880 of 69,906 in the next 14 s. Release 5.0.0 missed none.
So two sites now have an embedder at the third, and [that entry](bugs/6-K1b-a-lost-site-made-answers-late.md) has its runs.
