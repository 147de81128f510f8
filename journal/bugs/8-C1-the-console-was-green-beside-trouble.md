# C1. The console was green beside trouble, and misnamed refusals

**Found** by testers, who are models, in 7.0.0.

| how it showed | cause | fix |
|---|---|---|
| The banner was green while every application was refused as unknown. | The verdict says whether a gateway would answer, and knows no traffic. | The page adds a notice while half are refused, or 1% for another reason than an unknown customer. |
| It was green beside a warning of `status`. | A run's warnings are no notices. | The summary points to them. |
| It was green for 7 s after its gateway froze. | Only a failed request changed it. | An overview that is 1.5 s overdue adds a notice. The request still gets its 6 s. |
| With only the bank missing, a look-up said that a score needs every member but one. Afterwards the banner called those refusals degraded. | The text forgot the bank, and refusals mark their missing members as silent too. | The text names the bank. The notice needs degraded answers, and never names the bank. |

**Cost.** One look-up of an unknown customer on an idle cluster is most of its applications, so the notice shows for 10 s.

**Tests**, in Chromium: `console::states::the_verdict_is_not_green_beside_refusals_a_warning_or_a_frozen_gateway` and `stopped_nodes_stay_listed_and_a_total_outage_reads_as_one`.
