# A71. An alert reached the next version one entry late

**Trigger.** The served version takes in a row that the next version's table is said to contain, so the next version is never sent it. If that version had had no entry yet, the leader judged it only in the entry after.
A switch that had been decided could end between the two, and the new version then served the sealed row with no `replay`. So could one whose new leader had yet to load that version. The pause in the entries around a switch hid this, unless an entry took over a second, the switch over three, or the leader changed.

**Fix.** Every entry in which anything is judged gives the next version a part, and while a switch is under way no entry is written by a leader that lacks that version (`Sequencer::draft_for`).

**Cost.** A leader that takes over in a switch serves no row until it has loaded the next version or put the switch off.

**Tests.** `a_row_that_only_the_active_version_is_sent_is_judged_for_the_next_in_the_same_entry`, and on processes `an_alert_that_a_late_row_raises_in_the_next_version_comes_in_the_same_entry`. They check the entries. Neither stages the activation between two.
