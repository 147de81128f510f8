# D28. With a history, the report counted no referrals for alerts

**How it showed.** Found by the review of 1.0.0. A quarter of today's customers were known only to the bank, and so had `no_record`. The report said that none would be referred under the policy `offer`. `gates.min_certified` judged the same figures.

**Cause.** The figures come from the histories, which have no alerts.

**Fix.** Each of the history's held-out customers takes the alerts of one customer from the sample of today's. So every figure counts today's share of alerts, and the page says so.

**Test.** `figures_from_a_history_count_todays_share_of_alerts` was seen to fail without the fix.

**Cost.** The figures take alerts to be independent of risk, so they are an estimate. The certified share is lower than before, which can matter to a `min_certified` that was set close.
