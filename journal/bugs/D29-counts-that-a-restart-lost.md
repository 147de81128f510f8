# D29. `review members` did not say that a restart had lost some of its counts

Found by the review of 1.0.0.

**How it showed.** It was read from the code. A gateway stores its counts every two seconds, so a restart loses the last two, or all that it counted while the store was away. The page gave the rest as the whole.

**Cause.** Nothing compared the counts with the decision log, which has every answer.

**Fix.** The command counts the log's decisions on the same days, from the names of its files. If they are more, the page says by how many, and the JSON has that as `uncounted_answers`.
It is a lower bound, since the counts include refusals for overload, which are not logged. The lost counts are not made again: the log does not record dissents.

**Test.** `the_page_says_how_many_logged_answers_it_has_not_counted` in `report`, and the first test in `decisions/tests/log/joining.rs` for the count.

**Cost.** One more listing for each day. Under load, the page may name the answers of the last two seconds, which a gateway has yet to store.

**Heirs.** Since [F13](6-F13-review-of-members-counted-repeats.md) the counts come from the log itself, as `answers_are_counted_from_the_decision_log_whatever_sheets_are_lost` shows.
