# X53. Small steps rode on an alert that was about to age out

A tester, a model, found it in 7.0.0.

**Trigger.** Fifteen small updates moved ten alerted customers on to a good row, and the next version accepted it.

**Cause.** A further leap was measured from the row just before, and an alert that aged out accepted the latest view.

**Fix.** `judge` measures from the view that raised the alert, or from the last view if that is riskier. Ageing lowers the peak only as far as the view that raised it.

**Cost.** None.

**Test.** `alerts::edges::small_steps_on_an_ageing_alert_start_its_count_again`.
