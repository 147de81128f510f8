# G10. One token on thousands of connections can make another's answers late

This bug is open.

**How it showed.** One token on 12,000 connections, within every quota, left another 73 to 99% on time. [The journal of quotas](../token-quotas.md#one-token-on-12000-connections) has the runs. No answer is lost or wrong.

**Cause.** A token may take any place that the others leave empty. A thread then works through about a thousand of the flood's applications before it comes back to the other token's one.

**What was tried.** A thread with 250 places left the other token 97 to 100% on time, which is no cure, and would lower the peak on a slow disk. Holding the flood to its even share would leave it 500, which is weaker still, so that was not built.
A cure needs a queue of ready work for each token within a thread, or threads for each token, and a quiet machine on which to measure it.

**Test.** `admission::tests::a_flood_takes_no_more_than_its_even_share_beside_a_token_that_asks_little` shows the cause, and is expected to fail. The lateness itself is a speed, which no test asserts.
