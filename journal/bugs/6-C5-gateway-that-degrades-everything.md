# Clients stayed on a gateway that had lost its line to one member (C5)

**Found by** a tester (a model) of the clients.

**How it showed.** Half of all answers were `degraded`, although the other gateway gave full ones.

**Cause.** Both clients took `degraded` for a healthy gateway's answer.

**Fix.** The rule of [C13](6-C13-gateway-that-refuses-everything.md).

nginx cannot read a body, and a degraded answer must have the status 200. So it sends the header of [C4](6-C4-nginx-passes-on-refused-batches.md) with single requests too. To give 503 for every degraded answer would have each application scored and logged several times while a member is away.
Instead, heartbeats say whether a gateway hears everyone. One that lacks a member gives 503, before it judges, while at least half of the running gateways do. With fewer, a member could steer all traffic to the one gateway that it answers. If no gateway does better, nginx asks once more without the header.

**Test.** Those of C13, and `a_member_that_every_gateway_lacks_has_no_call_made_twice_and_the_near_gateway_is_taken_back`. `nginx_leaves_a_gateway_that_degrades_every_answer` now runs real gateways, since the fix is in them, and allows no degraded answer once the gateway is left.

**Cost.** While every gateway lacks a member, a client that prefers its own site sends the other eight calls, and then at most one in twenty. Behind nginx, answers are degraded for up to about two seconds first, and for good if the gateways' clocks differ by 5 s or the ledger is away. A single request that every gateway refuses with 503 is tried up to three more times, and nginx's words replace a gateway's for its 413.
