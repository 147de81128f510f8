# K1b. After K1's fix, a lost site cost most answers

**Found by** the project's own measurement of that fix, and by a tester (a model), who saw 2 s of 503s as a site froze.

**How it showed.** With south silent and killed, 5.0.0 missed no request. With [K1's fix](6-K1-a-lost-site-took-answered-decisions.md), 68 to 94% were missed at only 5,000 a second.

**Cause.** The usual layout had no mirror left off the surviving site, so every answer waited for a put to Garage. On a quiet machine that made the median 88 ms and the p99 620 ms, and it was no better after 20 s.
The client takes replies over 100 ms for a queue, and cuts its limit, down to 32 in flight. At that median those make about 400 a second, which is what was answered. It shed the rest unsent.

**Fix.** The third site runs an embedder. `up --sites 2` starts one, the chart has `sites.third`, and `doctor` fails a layout in which a site's loss leaves a gateway with no embedder on another site. The rule for releasing an answer is unchanged.

| option | outcome |
|---|---|
| A mirror at the third site | Built. It already has every decision when a site falls, so nothing has to notice the loss. |
| More puts at once, or a client that keeps its limit | Not tried. The store is asked only after 60 ms of silence, and an answer that then takes 88 ms more has no slack. |

**Results.** `bench/lost_site.py`, on 32 quiet cores of an AMD EPYC, with etcd and Garage, whose syncs are on. The two builds ran in turn. Each figure is for the 24 s after south is lost. No run missed any in the 10 s before.

| build | a second | missed, in each run | median, ms | p99, ms |
|---|---|---|---|---|
| 5.0.0 | 5,000 | 0 of 121,220; 0 of 121,362; 0 of 121,280 | 0.8, 0.8, 0.9 | 3.7, 3.9, 3.2 |
| fixed | 5,000 | 0 of 121,280; 0 of 121,437; 0 of 121,593 | 1.0, 1.0, 1.0 | 2.5, 2.9, 2.6 |
| 5.0.0 | 30,000 | 0 of 729,792; 0 of 729,332; 0 of 729,568 | 1.2, 1.1, 1.2 | 3.6, 4.0, 3.7 |
| fixed | 30,000 | 0 of 728,954; 0 of 728,052; 0 of 728,759 | 1.3, 1.3, 1.2 | 3.5, 3.4, 3.4 |
| fixed, with `--no-third-mirror`, once | 5,000 | 111,761 of 121,333, of which 110,754 were shed | 88 | 620 |

**Test.** `answers_do_not_wait_for_the_store_while_either_site_is_silent`, `the_chart_for_the_third_site_runs_only_embedders`, and `doctor`'s test of layouts.

**Cost.** One more node, which holds the bank's secret and sees who applies, at a site that had only servers. Each gateway sends every decision there too. The whole benchmark took 9% more processor time than on 5.0.0.
A bank that upgrades must add that embedder, and `doctor` fails until it has. The store's path is as slow as it was, and is now taken only after two faults. Where in it the 88 ms go was not measured.
