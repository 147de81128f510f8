# J4. Last night's bytes under tonight's position discarded the day's updates

**Trigger.** An export fails and leaves last night's file, and the script goes on to write tonight's `contains_updates`. The run said nothing, and the new version served the replaced rows.

**Cause.** A stated position was always believed. Only a file from two or more nights ago drew a warning, because an unchanged table may well state a higher position, as after a day of erasures alone.

**Fix.** The run finds the latest signed version that was read from the same bytes, by the note of its source that the archive keeps for `reasons`. If that version's table contained less, the table is compared with the rows that the higher position would discard, and the run halts if it lacks one. Rows that an erasure has ended, or a later update outranks, do not count. Rows that the log has let go of cannot be compared, so they halt it.

| option | why not |
|---|---|
| Halt on any higher position | A table that rarely changes would halt after each erasure. |
| Compare with every update that it claims | A row that changed without an update, and which an earlier statement had settled, would halt it. |
| Halt on any earlier run's reading | That run may have met the new file before its position was written. Such a reading now draws a warning if a row is lacking. |

**Cost.** One small read for each signed version, all at once. If the bytes are the same and rows have come since, the table is read once more. A member that has had a version signed under too low a position, and whose rows have changed again since those updates, must export again to raise it.

**What still passes.** A stale export with other bytes, and the same bytes past updates that the store has lost. Nothing can be compared there, so the statement is believed.

**Test.** `tables::tests::unchanged_bytes`, and `intake::stale_exports::last_nights_export_under_tonights_position_halts_the_run`.
