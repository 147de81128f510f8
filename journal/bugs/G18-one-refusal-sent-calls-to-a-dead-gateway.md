# G18. One customer's refusal made the Rust client send others to a dead gateway

Found by an independent tester of the clients.

**How it showed.** One gateway was dead, and 1% of the calls were for a customer whom the other refused with 503. A quarter of everyone else's calls got no answer.

**Cause.** Any 503 marked its gateway as down for 200 ms, and all that were down ranked alike. They then took turns, until the budget of retries ran out.

**Fix.** A gateway that has only refused someone now ranks above one whose connection has failed, that has fallen silent, or that has said that it is not ready. It is still passed over for one that is well.
The Python client had the same fault, which is [G36](G36-the-python-client-preferred-a-dead-gateway.md).

**Test.** `one_customers_refusal_sends_no_other_customer_to_a_gateway_that_cannot_score`, in `load`, was seen to fail without the fix.

**Cost.** None.

**Attacked.** It held for an independent tester, under a freeze, a sick gateway and rolling restarts.
