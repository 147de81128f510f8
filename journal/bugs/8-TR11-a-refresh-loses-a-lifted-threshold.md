# TR11. A refresh lost the threshold that updates had lifted

A developer, a model, found it before 8.0.0 was released. It hid no lie.

**Trigger.** Three members send true rows, as updates, for 3,000 of 6,000 customers whom their tables lack. That raised 892 replays, since a first record is compared with the sealed lack of one. A refresh on the same tables changed no row, and left 1,976.

**Cause.** The updates' rises had lifted each member's threshold. A run learns its threshold from the seals alone. The next version was sent the same rows again, but their views were peaks by then, so they counted as no rise.

**Fix.** The checkpoint already has those rises: each is an updated row's peak, less the peak that the seals alone have set. A watch lifts a second threshold by them before any row arrives. `judge` holds an update to that one only if it is sent again, or is no safer than the row before it. A seal, or an update that falls further, is judged as before.

| option | why not |
|---|---|
| Count a row that is sent again as a rise | Falls that arrive before those rises are judged too early. |
| Carry the lift for every row | Last night's decoys would hide tonight's lies. |
| Never raise an alert on a row that is sent again | A leap that others bore out would stand when they took theirs back. |

**What is left.** A rollback carries no lift, so it still raises these replays. At first it did carry one, and two older tests in `intake::thresholds` then failed: after a table had disowned the updates that rose, a rollback let 32 of 40 leaps pass. A checkpoint does not say whether the latest version served an update. `nor_does_a_rollback` is expected to fail.

The rises of added customers are still lost ([VL5](8-VL5-a-refresh-loses-the-rises-of-added-customers.md)).

**Cost.** Two bytes for each updated row that has risen, while a version loads.

**Tests.** In `alerts::lagging_tables`: `no_later_version_raises_anything_on_updates_that_a_lifted_threshold_has_passed`, and `the_rises_of_an_earlier_version_hide_no_new_fall_in_an_update_or_a_table`.
