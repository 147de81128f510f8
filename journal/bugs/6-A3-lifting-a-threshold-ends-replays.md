# A3. A few updates towards decline ended `replay` alerts

**Found by.** A tester (a model) of recorded requests.

**How it showed.** A member replayed a good row for 600 customers, gave 40 others its worst row, put those right, and sent the 600 again. Its alerts fell from 572 to 489.

**Cause.** Rises lift a member's threshold between versions, and every changed row was judged by the present one. Only sealed alerts were shielded.

**Fix.** A fall is judged by the threshold that it first exceeded, until it is taken back. A peak that crosses to another version says whether it had an alert, and is then judged by that version's sealed threshold.

**Test.** `lifting_a_threshold_ends_no_alert_that_an_update_has_raised_even_at_a_switch` in the model's tests, seen to fail without the fix.

**Cost.** An inherited peak has one more field in an entry, which older entries read as false. In a day of much honest change, the alerts from before the threshold rose last until the next version. A run's own threshold can still end an alert, as the manual says.
