# X99. A rollback served a banned column in silence

**Found by.** A tester, a model, in 7.0.0.

**How it showed.** Applicants were decided on the column again, and the warning spoke only of the cut-off.

**Cause.** Nothing compared the two charters' bans.

**Fix.** `rollback` names the columns that have been banned since, and stops unless it is given `--accept-banned-columns`. It passes over those that the version's report shows nobody to read, unless a member grades. The check is the bank's own, so no other member can block a rollback by it.

**Test.** `fair_lending::a_rollback_serves_a_column_that_has_since_been_banned_only_if_the_bank_confirms_it`.

**An attempt to break it.** A tester, a model, rolled back across the ban of an application field, which no report lists among the columns. 111 of 300 were declined at age 25, and none at 65. The earlier charter's fields now count too: `application_fields::a_rollback_names_a_field_that_has_since_been_banned`.

**Cost.** A script that rolls back across a ban needs the option.
