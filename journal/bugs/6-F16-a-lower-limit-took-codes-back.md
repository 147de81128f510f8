# Lowering `daily_limit` took back codes that had been released (F16)

**Found by** a tester (a model) of a lender's work.

**How it showed.** 148 notices had the telecom's code, and none did once it had lowered its limit and the day was written again.

**Cause.** An answer from a day that went past the limit is withheld, since it may never have been sent. Earlier days were judged by today's limit.

**Fix.** Each release is noted with the limit of its time.

**Test.** `lowering_the_daily_limit_takes_back_no_code_that_was_released`.

**Cost.** One more field in those notes. Notes from 5.0.0 lack it, and are still judged by today's limit.

**Two more ways.** A tester (a model) of the clients took codes back by raising the limit for part of a day, and by withdrawing consent while the request also had a new question. A day is now judged by its highest limit, and only the new questions are refused. The test is `nor_does_a_refused_question_or_a_limit_that_was_raised_for_a_while`.
