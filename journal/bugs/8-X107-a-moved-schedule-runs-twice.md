# X107. Moving the schedule started a second run at once

**Found by.** A tester, a model, in 7.0.0.

**How it showed.** `at_utc` moved by half an hour, and a run began in the middle of the day.

**Cause.** A night is named by the second at which it begins, so its new time looked like another night. Once two nights were known, moving it earlier did the same.

**Fix.** A night is done if one within half a period of it is.

**Test.** `nights::tests::a_night_whose_time_is_moved_either_way_still_runs_once`.

**Cost.** None. A move of over half a period counts as a move the other way, whose night may be due at once.
