# U143. A gateway remembered the old log of a member that was admitted anew

It gave no wrong answer, and lost nothing.

**How it showed.** A gateway was down while payroll was expelled, emptied its store, and was admitted again under its old key. On its return it showed payroll a cursor of the old log.
Payroll reported a loss, and was missing at every gateway until a repair, a new table and a training. An old `floor.json` is enough, and so is an old `heard.json`.

**Cause.** Both logs are under one key, so only the version under which a cursor was remembered can tell them apart. `heard.json` named no version. The floor did, but a declaration in the ledger could raise it before the record was read, and the old cursors then passed for the new version's.
By reading, a gateway that was only paused or cut off had the same fault, through the coordinators' and the members' word too.

**Fix.** One rule, `Serving::has_stayed`, now judges both, and the record notes each admission. From its start or its return until it has read the record, a gateway shows no cursor, and sets aside any word of a later version.
So a gateway whose lease has run out with no ledger counts as unreachable: what it alone remembers is reported once it is back.

**Not built.** The member could ignore pings from below its own floor's version. But after a restore of the ledger all gateways may be below it, and a true loss would then go unreported.

**Tests.** `a_gateway_that_was_away_while_a_member_was_admitted_anew_asks_for_nothing_of_its_old_log`, and `word_of_a_later_version_does_not_pass_a_former_log_off_as_the_new_one`.
