# What the fixes of 6.0.0 cost

Each bug's own entry says what its fix refuses or withholds. This page has the times. They are from release builds on one quiet machine of 32 cores, with 5.0.0 and the new code run alternately, three times each. Every run is given.

The runs of updates and of a gateway's death compare 536c4d53 with a9753352. The host was short of processors for 2, 7 and 4 s in all in 5.0.0's runs, and for 6, 102 and 7 s in the new code's, which also included a site's loss.

## Updates

[K11's fix](bugs/6-K11-two-bodies-under-one-id.md) claims a submission's ID in the store first, [K6's](bugs/6-K6-a-loss-while-the-gateways-are-away.md) waits for a gateway's disk, and [K22's](bugs/6-K22-a-folder-out-of-listings.md) follows each put to S3 with a listing. Times are p50/p99 in ms, from `bench/fresh.sh`.

With `FEED="50 5000" BULK= FEATURES=200 RUN_SECONDS=8`, on a folder, where no submission failed:

| rows a second | | 5.0.0 | 6.0.0 |
|---|---|---|---|
| 50 | durable | 6/11, 6/11, 8/14 | 42/66, 47/69, 43/66 |
| | served | 142/286, 146/290, 156/294 | 149/295, 156/296, 156/296 |
| 5,000 | durable | 17/77, 18/102, 20/86 | 56/107, 59/148, 59/134 |
| | served | 103/157, 107/193, 113/172 | 118/187, 125/196, 120/195 |

With `RUN_SECONDS=10 STORE_MS="10 140"` and the rest the same, on a slow S3 server:

| rows a second | | 5.0.0 | 6.0.0 |
|---|---|---|---|
| 50 | durable | 243/467, 251/455, 242/405 | 804/1188, 854/1324, 826/1171 |
| | served | 595/907, 621/984, 640/1379 | 1034/1409, 1150/1590, 1120/1524 |
| 5,000 | durable | 245/418, 273/479, 275/507 | 910/1300, 813/1326, 894/1466 |
| | served | 563/872, 611/886, 618/948 | 1135/1558, 1078/1504, 1113/1641 |
| | failed, of 50,000 | 0, 0, 0 | 20,825, 18,252, 21,057 |

The generator sheds such submissions itself, at its cap of 3,000 under way. [A higher cap does not help](bugs/6-S40-garage-walks-deleted-names.md#the-failures-on-slow-s3).

## A gateway's death, and a night

In `bench/number.sh`, no answer was late in any run. The new code's p99 was above all of 5.0.0's in two runs, and below them in one. Its worst run is the one in which the host was shortest of processors. Three runs do not settle whether it is slower.

| | 5.0.0 | 6.0.0 |
|---|---|---|
| p99, ms | 12.7, 9.7, 12.2 | 9.1, 21.6, 15.7 |
| p99 in the worst 10 s | 26.0, 15.9, 26.6 | 13.9, 37.1, 29.0 |
| the first night, s | 9.8, 11.5, 10.1 | 10.1, 12.0, 9.2 |
| the surviving gateway's peak, MB | 414, 405, 431 | 462, 434, 391 |

## What the later fixes added

We also measured twice before: first after the fixes to K1 and K11, and before those to K39 and W10, and then at e791021d. These are medians, with 5.0.0's from the same occasion in brackets. The difference between the first two is what K6's wait, K22's listing and the other fixes between them cost together. That in an answer's p99 is within the runs' spread.

| | after K1 and K11 | e791021d | a9753352 |
|---|---|---|---|
| durable on a folder at 50 a second, p50 in ms | 12 (6) | 46 (8) | 43 (6) |
| the same at 5,000 | 25 (18) | 57 (18) | 59 (18) |
| the same at 20,000 | 110 (80) | not run | not run |
| failed there, of 160,000 | 16,175 (10,648) | not run | not run |
| durable on slow S3 at 5,000, p50 in ms | 657 (250) | 903 (243) | 894 (273) |
| served there, p99 in ms | 1,141 (857) | 1,591 (831) | 1,558 (886) |
| failed there, of 50,000 | 12,850 (0) | 20,335 (0) | 20,825 (0) |
| an answer's p99 while a gateway is killed, ms | 11.7 (10.6) | 9.8 (12.0) | 15.7 (12.2) |
| the same in the worst 10 s | | 24.3 (20.8) | 29.0 (26.0) |
| the first night, s | | 10.2 (9.9) | 10.1 (10.1) |
| the surviving gateway's peak, MB | | 440 (394) | 434 (414) |

## A site's loss

[K1's fix](bugs/6-K1-a-lost-site-took-answered-decisions.md) first had every answer wait for the store while a site was away. At 5,000 a second, 37,378, 40,835 and 41,921 of 55,106 requests were then missed in the first 10 s, and 65,173, 62,167 and 65,880 of 69,906 in the next 14 s. Release 5.0.0 missed none.
So two sites now have an embedder at the third, and [that entry](bugs/6-K1b-a-lost-site-made-answers-late.md) has its runs.

At a9753352, `bench/lost_site.py` lost south at 30,000 a second. No run missed a request before the loss. We did not run 5.0.0 again.

| in the 24 s after the loss | 6.0.0 |
|---|---|
| missed | 0 of 729,621; 0 of 730,684; 0 of 728,127 |
| median, ms | 1.3, 1.5, 1.3 |
| p99, ms | 3.2, 4.3, 3.1 |
