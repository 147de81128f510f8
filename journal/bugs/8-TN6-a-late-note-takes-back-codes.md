# TN6. A paused trainer's late note takes back the day's codes

**Found by.** A tester, a model, in this round.

**How it showed.** The standby released codes up to `daily_limit`. The first trainer woke and its note landed, and the same command then got none.

**Cause.** `Recent::answer` disowns all of a day that is over its limit, also what was sent, and a question that two trainers noted counts twice.

**Fix.** **Still open.** None has been tried, for lack of time. Counting each question once would mend this case. A late note of other questions needs a record of what was sent.

**Test.** `reasons::service::a_paused_trainers_late_note_takes_back_no_answer_that_was_sent` is expected to fail.
