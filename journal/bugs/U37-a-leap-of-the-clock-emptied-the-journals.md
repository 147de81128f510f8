# U37. A leap of the clock emptied the embedders' journals

Found by an independent review of the fix of [R7](R7-restore-loses-updates.md).

**How it showed.** Both of payroll's embedders had a date eight days ahead for a few seconds. The store was later put back, and an acknowledged update was lost although no disk was. An independent review showed this on real processes.

**Cause.** A journal's files expired by the wall clock. An embedder also declined to copy its peer's entries if their dates looked old, so one wrong clock left a single copy.

**Fix.** Each record of a journal holds its embedder's uptime, summed over its restarts by a clock that is never set, and files expire by that. An idle journal writes an empty record every ten minutes, so that restarts do not
keep rows for ever. An entry that arrived within the last hour is copied whatever its date. An embedder that starts with a wrong clock could still decline to copy the entries that it found, until [U99](U99-a-fast-clock-left-a-journal-without-an-update.md).

**Tests.** `a_journal_keeps_what_only_a_wrong_clock_calls_old` and `a_journal_copies_a_new_entry_whatever_its_date`, in `clocks` in `updates`, both of which were seen to fail.
`a_journal_expires_although_its_embedder_never_runs_for_long` guards the other side.

**Cost.** The time for which an embedder is down does not count towards the days that its journal keeps rows. A record has one more field.

**Heirs.** `a_journal_keeps_a_batch_for_a_week_of_uptime_and_its_name_for_good` sets the date far ahead and restarts four times a day. `a_journal_copies_a_peers_batch_although_the_dates_call_it_old` is the other half.
