# Clients stayed on a gateway that refused everything with 429 (C13)

**Found by** a tester (a model) of the clients.

**How it showed.** With 200 ms added to one gateway's lines to the members, `load --near` had 91% refused, and Python with `other_site` 76%, while the other gateway was idle.

**Cause.** Both clients took a 429 for a sign of a healthy gateway that is full, and went elsewhere only with many calls in flight, or within the budget of retries.

**Fix.** One rule in each client: a gateway whose last eight replies had no full answer is passed over. See [the decision](../ailing-gateways.md).

**Test.** `a_gateway_that_is_ready_but_gives_no_full_answer_is_left_until_it_does`, and Python's `test_a_gateway_that_gives_no_full_answer_is_left_until_it_does`.

**Cost.** The first eight replies, and those then in flight, still fall short. A check that falls short is decided twice.

**A regression.** A tester (a model) of the clients found that, with a member away and three silent gateways at the other site, Python tried all three and gave up without asking the near one, whose answers were degraded. A call that has met silence no longer shuns an ailing gateway. One call in 5 s still waits for each silent one. The test is `test_a_gateway_that_degrades_is_preferred_to_a_second_silent_one`.
