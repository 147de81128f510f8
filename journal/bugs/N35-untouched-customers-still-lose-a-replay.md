# N35. In a long run with updates, some untouched customers lacked their twin's `replay`

**How it showed.** Found by a developer, who ran the audit after the last fix of [N31](N31-updates-excused-other-customers.md). `audit/local.sh 2029 1000 3` found 1,808 of 4.1 million full answers, and 268 degraded ones,
that differed from those of a twin which had no updates. A second run found 724, all under versions that a training had made. At version 38, 21 of the bank's 25 replays were missing. At version 52 the insurer lacked 6, and had 63 too many.

**Cause.** New towers that move a member's views both ways are an overhaul if over 0.4% of the roster leaps anew, and only that many leaps are kept. Rows whose table lacked a riskier update counted among those leaps.
So they could turn a training into an overhaul, or take the places of untouched customers in one. An overhaul also makes the history start afresh, so thresholds and crowds differed from then on.

**Fix.** Each run first examines the seals against the history as it would be if no member had ever sent an update. Only that pass finds crowds and overhauls, and says how large a leap must be to be kept in one.
The second pass applies its rulings to the real history. A customer whom no update has touched is the same in both, and so gets the same alerts. This replaces N31's separate count of sealed leaps.

**What would not have been enough.** N31's sealed peaks alone cannot decide an overhaul, since it counts only the leaps that have no alert yet, and updates raise and end alerts too. So the history keeps the seals' own alerts as well.

**Tests.** `updates_neither_make_an_overhaul_nor_take_the_places_that_it_keeps` and `customers_whom_no_update_touches_have_the_alerts_of_a_world_without_updates`, in `model`, were both seen to fail without the fix.
The second compares two worlds through forty nights of new graders, clearings and alerts that run out. With the fix, the audit with seed 2029 found that all 5 million such answers were the twin's.
That run still failed, on [N36](N36-an-order-failed-while-the-store-was-away.md).

**Cost.** While it raises alerts, a run holds a second copy of the history, which is 475 MB for 40 million customers. Once updates have changed a member's alerts, its stored history has one more bit for each customer,
and four bytes for each alert. In an overhaul, updated rows can be alerted on top of the 0.4%.

**Attacked.** An independent tester compared twins over 11 nights with overhauls, and found no difference. The audit has since passed with seeds 2028 and 2029.
