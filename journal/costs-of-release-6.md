# What the fixes of 6.0.0 cost

Each bug's own entry says what its fix refuses or withholds. This page has the times. They are from release builds on one quiet machine of 32 cores, with 5.0.0 and the new code run alternately, three times each. Every run is given.

The runs of updates and of a gateway's death were made after the fixes to K1 and K11, and before those to K39 and W10. In the new code's second and third, the host was short of processors for 34 and 23 s in all.

## Updates

[K11's fix](bugs/6-K11-two-bodies-under-one-id.md) claims a submission's ID in the store first. A commit is now two puts, three listings and a deletion. Times are p50/p99 in ms, from `bench/fresh.sh`.

With `FEED="50 5000 20000" BULK= FEATURES=200 RUN_SECONDS=8`, on a folder:

| rows a second | | 5.0.0 | 6.0.0 |
|---|---|---|---|
| 50 | durable | 6/9, 6/12, 7/11 | 12/29, 12/18, 11/17 |
| | served | 141/287, 140/282, 146/288 | 156/295, 155/294, 149/290 |
| 5,000 | durable | 17/77, 19/94, 18/35 | 25/114, 24/135, 25/90 |
| | served | 108/160, 115/173, 108/157 | 119/175, 115/197, 120/171 |
| 20,000 | durable | 80/289, 93/322, 72/330 | 119/311, 105/275, 110/310 |
| | failed, of 160,000 | 8,796, 16,842, 10,648 | 17,816, 15,491, 16,175 |

With `FEED="50 5000" RUN_SECONDS=10 STORE_MS="10 140"`, on a slow S3 server:

| rows a second | | 5.0.0 | 6.0.0 |
|---|---|---|---|
| 50 | durable | 219/354, 224/449, 224/405 | 647/983, 609/1111, 590/1015 |
| | served | 566/903, 631/1061, 602/867 | 880/1314, 860/1388, 852/1344 |
| 5,000 | durable | 250/417, 277/457, 235/438 | 678/978, 657/992, 654/1123 |
| | served | 581/857, 582/927, 543/791 | 858/1136, 811/1141, 879/1332 |
| | failed, of 50,000 | 0, 0, 0 | 12,850, 12,137, 12,960 |

Those failures fit the generator's cap of 3,000 submissions under way, though we did not raise it to make sure.

## A gateway's death, and a night

In `bench/number.sh`, no answer was late in any run.

| | 5.0.0 | 6.0.0 |
|---|---|---|
| p99, ms | 9.3, 12.9, 10.6 | 9.1, 16.5, 11.7 |
| p99 in the worst 10 s | 18.3, 25.2, 23.1 | 15.4, 31.3, 24.5 |
| the first night, s | 9.2, 9.9, 9.7 | 9.5, 10.3, 11.2 |

## A site's loss

[K1's fix](bugs/6-K1-a-lost-site-took-answered-decisions.md) first had every answer wait for the store while a site was away. At 5,000 a second, 37,378, 40,835 and 41,921 of 55,106 requests were then missed in the first 10 s, and 65,173, 62,167 and 65,880 of 69,906 in the next 14 s. Release 5.0.0 missed none.
So two sites now have an embedder at the third, and [that entry](bugs/6-K1b-a-lost-site-made-answers-late.md) has its runs.
