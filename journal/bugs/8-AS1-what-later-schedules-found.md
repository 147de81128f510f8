# AS1. What the alerts' schedules found beyond their usual seeds (open in part)

A developer, a model, ran 700 seeds in place of 150. Eight of those 2,800 schedules failed, and seven did so before that day's fixes too. None has been shown on real processes.

| seeds | what happened | state |
|---|---|---|
| 530, 539 | The facts of some updates were lost, and `void-run` forgot their peaks, which ended real replays. It should have refused, but the copy of a later checkpoint hid the gap. | Fixed: `void-run` reads no such copy. |
| 331 | With every earlier checkpoint lost, `void-run` restored a threshold of 0. That passed for an overhaul, so an absent customer's peak was forgotten. The fix for TR3 had opened the way to it. | Fixed. |
| 243, 308 | The latest checkpoint is lost, and with it some or all of the peak of a customer whom the served roster lacks. | Open, like [O12](8-O11-O12-O49-what-alerts-miss.md). No fix has been tried. |
| 357, 440 | A doubt is cleared at a risky view, and an odd row near that view then raises no `anomaly`. | That is the rule for an accepted view, which the oracle does not know. |
| 429 | A false `replay` follows a clearing and two voided runs. | Open, and not traced. |

**Cost.** `void-run` now also refuses if a later table contains an update that no version had served by then. `clear-alerts` still works.

**Tests.** In `alert_schedules`: `a_run_is_not_voided_if_only_its_checkpoint_has_the_peaks_of_earlier_updates` and `voiding_a_run_that_had_no_threshold_to_go_by_keeps_an_absent_customers_peak`. Expected to fail, with one seed each: `an_absent_customers_peak_outlasts_the_loss_of_the_latest_checkpoint`, `an_absent_customers_peak_outlasts_a_lost_checkpoint_among_repairs`, `two_voided_runs_after_a_clearing_raise_no_false_replay` and, for the oracle, `the_oracle_knows_that_clearing_a_doubt_accepts_its_view`.
