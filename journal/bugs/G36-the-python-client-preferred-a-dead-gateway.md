# G36. One customer's refusal made the Python client send others to a dead gateway

Found by an independent tester of the clients. The entry of [G18](G18-one-refusal-sent-calls-to-a-dead-gateway.md) had said that this client needed no change, which was wrong.

**How it showed.** One gateway was dead, and the other refused a fifth of the calls for their own customers' sake. Of everyone else's calls, 19% raised `Unavailable`.

**Cause.** A refusal made a gateway rest just as a failed connection did, and of two that rested, the dead one had fewer calls in flight. The refused calls had also spent the budget of retries.

**Fix.** A gateway that has answered at all ranks above one that has not. A call that already has a refusal leaves enough of the budget for one retry at each other gateway, so the call that finds out whether a dead gateway is back can go on to a live one.

**Test.** `test_one_customers_refusal_sends_no_other_customer_to_a_dead_gateway`, in the client's `test_restraint.py`, was seen to fail without the fix.

**Cost.** When the budget is nearly spent, a refusal stands a few calls sooner.
