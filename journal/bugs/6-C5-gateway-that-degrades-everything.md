# Clients stayed on a gateway that had lost its line to one member (C5)

**Found by** a tester (a model) of the clients.

**How it showed.** Half of all answers were `degraded`, although the other gateway gave full ones.

**Cause.** Both clients took `degraded` for a healthy gateway's answer.

**Fix.** The rule of [C13](6-C13-gateway-that-refuses-everything.md). **It is still open behind nginx**, which cannot read a body, and a degraded answer must have the status 200.
The header of [C4](6-C4-nginx-passes-on-refused-batches.md) could ask for 503 here too, but that has not been tried. A gateway cannot tell its own cut line from a member that is away, so while one is away every application would be scored and logged several times.

**Test.** Those of C13, and `a_member_that_every_gateway_lacks_has_no_call_made_twice_and_the_near_gateway_is_taken_back`. `nginx_leaves_a_gateway_that_degrades_every_answer` is expected to fail.

**Cost.** While every gateway lacks a member, a client that prefers its own site sends the other eight calls, and then at most one in twenty.
