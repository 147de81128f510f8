# TN6. A paused trainer's late note took back the day's codes

**Found by.** A tester, a model, in this round.

**How it showed.** The standby released codes up to `daily_limit`. The first trainer woke and its note landed, and the same command then got none.

**Cause.** Nothing recorded which notes had been sent, so all of a day that was over its limit was disowned. A question that two trainers noted also counted twice.

**Fix.** A trainer marks a note in the store before it sends from it, and a marked note stays free to ask for. A day counts each question once. The rule is in `member/reasons/recent.rs`.

**Cost.** One empty object for each 256 answers, kept for 31 days. A restore may lose a mark, and its note then goes by the old rule.

**Test.** `reasons::recent::a_paused_trainers_late_note_takes_back_no_answer_that_was_sent_and_adds_none`.
