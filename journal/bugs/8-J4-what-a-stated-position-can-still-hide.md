# J4 and O1. What a stale export can still hide

Known from 7.0.0's [journal](7-J4-last-nights-bytes-under-tonights-position.md) and limits.

| a stale export | now |
|---|---|
| with the same bytes, after an unsigned run | halts: [X15](8-X15-a-failed-export-after-a-halted-night.md) |
| with the same bytes in a folder, under other names | halts. A tester (a model) found that in 7.0.0: 200 of 200 updates were discarded. Readings now also have a digest without the names |
| with the same bytes, past updates that the store has lost and no file has repaired | halts. The bank's only draws a warning, since its loss may hold nothing but erasures, which need not change its table |
| with new bytes and too high a position (J4) | is believed |
| with new bytes, no position, and every update (O1) | passes |

**Why the last two have no fix.** Take a log whose last update says 3100, and a new file that says 3000 and states that update's position. Either the file comes from a stale replica, or the salary changed again with no update, which the manual allows. A run gets the same bytes, log and earlier tables in both cases, and the right answers differ. To halt would refuse every member whose rows also change without updates, for whom the stated position is the only way through. In O1 no update is lost. The file is older than the last only in rows that no update names, and an honest file with those very rows can exist too. A file's date does not tell, as [E3](6-E3-a-stale-export-discarded-updates.md) showed.

**Tests.** `a_folder_whose_file_has_only_been_renamed_has_not_been_exported_again` and `a_members_unchanged_table_cannot_make_up_for_lost_rows_but_the_bank_may_have_lost_only_erasures`.
