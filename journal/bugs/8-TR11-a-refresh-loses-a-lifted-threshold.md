# TR11. A refresh loses the threshold that updates have lifted (open)

A developer, a model, found it before 8.0.0 was released. It hid no lie.

**Trigger.** Three members send true rows, as updates, for 3,000 of 6,000 customers whom their tables lack. That raised 892 replays, since a first record is compared with the sealed lack of one. A refresh on the same tables changed no row, and left 1,976.

**Cause.** The updates' rises had lifted each member's threshold. A run learns its threshold from the seals alone. The next version was sent the same rows again, but their views were peaks by then, so they counted as no rise.

**A fix that we took out.** The checkpoint has those rises: each is an updated row's peak, less the peak that the seals alone have set. A watch lifted a second threshold by them, for updates that were sent again or were no safer than the row before. On a real cluster 1,307 replays then stayed 1,307 through two refreshes, where they had become 3,371.

But it let lies through twice. After a table had disowned the updates that rose, a rollback passed 32 of 40 leaps, which two tests in `intake::thresholds` showed. Then a tester had 90 of 90 pass at a refresh ([VZ1](8-VZ1-a-carried-lift-hid-lies.md)). A checkpoint says neither whether a row was served, nor whether a rise still is. A false referral is the lesser harm.

| option | why not |
|---|---|
| Count a row that is sent again as a rise | Falls that arrive before those rises are judged too early. |
| Carry the lift for every row | Last night's decoys would hide tonight's lies. |
| Never raise an alert on a row that is sent again | A leap that others bore out would stand when they took theirs back. |

Added customers' rises are lost in any case ([VL5](8-VL5-a-refresh-loses-the-rises-of-added-customers.md)).

**Tests.** In `alerts::lagging_tables`, `no_later_version_raises_anything_on_updates_that_a_lifted_threshold_has_passed` is expected to fail. `the_rises_of_an_earlier_version_hide_no_new_fall_in_an_update_or_a_table` guards the next attempt.
