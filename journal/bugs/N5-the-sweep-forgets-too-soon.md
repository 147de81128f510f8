# N5. The sweep forgot rows and submissions' IDs too soon

Found by the review of 1.0.0.

**How it showed.** A few seconds with an embedder's date 40 days ahead dropped the rows that awaited their customers (`a_leap_of_an_embedders_clock_drops_waiting_rows.py`). At 30 hours ahead, a retry
was applied twice (`a_leap_of_an_embedders_clock_applies_a_retry_twice.py`). With true clocks, a month-old update went as soon as its customer left the kept rosters (`update_of_a_customer_who_is_away_is_dropped.py`).

**Cause.** The sweep compared the time of acceptance with one reading of the wall clock.

**Fix.** `updates::ages` keeps a running total of steady time in `updates/ages`, with the log's head at some of those totals, and the total at which each customer was first found on no kept roster.
A row goes once both it and its customer's absence are 30 such days old, and an emptied entry keeps its ID for one such day. An embedder adds time only if the object is still the one that it wrote, so
two embedders never count the same time, or time from before the other's notes.

Keeping the newest million IDs whatever their age would have been shorter. But every version that starts at position 0 would replay those empty entries for ever.

This also removes the harm of U20. A sweep that sees no additions yet only begins a wait, and the next sweep ends it.

**Tests.** `intake::sweeps::a_leap_of_the_date_drops_no_waiting_row_and_forgets_no_submission`, and `tests::ages` in `updates`.

**Attacked.** An independent review only read it, and found nothing.

**Attacked again.** A later review made 45 updates, retries, erasures and refreshes on real processes, while the dates of a few nodes at a time leapt by up to 200 days either way, and some restarted. No retry was applied twice,
no answer was wrong, and a row that waited for its customer all the while was still there.

**Cost.** One more walk of the indexes in each sweep, and one new object with 32 bytes for each stranger. The time between an embedder's last sweep and its restart is not counted, so rows and IDs
can stay for longer than before. Every wait begins again at the upgrade.
