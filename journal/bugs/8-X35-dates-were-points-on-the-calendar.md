# X35. A column of dates doubled the served risks

**Found** by a tester, a model, in 7.0.0. With the day of the last late payment as a column, the mean risk served was about twice the truth.

**Cause.** Matured loans are over a year old, so on the calendar every newer date meant "just now".

**Fix.** Towers and graders leave a dated history's columns of dates out, and name them. The first fix read them as ages, and caused TE1, TE4 and TE5. [The journal](../dates-as-ages.md) has the options.

**Test.** `columns_of_dates::*` in `data`, and `training::ages::a_historys_dates_are_named_and_move_no_risk_from_a_table_or_from_an_update`.

**Cost.** Such a column counts only once its owner exports it as an age. Bins gain `is_left_out`. Earlier bins keep their reading, so their owners must train again.
