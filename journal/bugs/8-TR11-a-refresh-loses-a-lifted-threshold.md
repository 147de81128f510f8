# TR11. A refresh loses the threshold that updates have lifted (open)

A developer, a model, found it before 8.0.0 was released. It hides no lie.

**Trigger.** Three members send true rows, as updates, for 3,000 of 6,000 customers whom their tables lack. That raises 892 replays, since a first record is compared with the sealed lack of one. A refresh on the same tables changes no row, and leaves 1,976.

**Cause, from reading.** The updates' rises had lifted each member's threshold. A run learns its threshold from the seals alone. The next version is sent the same rows again, but their views are peaks by then, so they count as no rise.

**What to try.** Measure a row's rise from the peak that the seals have set, so that the same rows lift the threshold again. Falls that arrive before those rises would still be judged too early. No fix has been tried. It does not arise once the tables contain the updates, and `clear-alerts` ends these alerts.

**Test.** `alerts::open_bugs::a_refresh_raises_nothing_on_updates_that_a_lifted_threshold_has_passed` is expected to panic.
