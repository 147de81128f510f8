# V38. A gateway's wait for a leader had no end while its connection to the ledger kept breaking

Found by an independent tester. The fix of [V37](V37-a-gateway-answers-before-it-has-read-the-pulse.md) caused it.

**How it showed.** No coordinator ran, and the ledger restarted every 4 s, well within a lease. A gateway that had been restarted still refused after 25 s, while the other one certified.

**Cause.** `LeaderWait` began its 5 s again with each connection, since that may lead to a restored ledger, and had no other bound.

**Fix.** The wait also ends once the gateway has watched the ledger for 10 s over all of its connections. The time between connections does not count, since no coordinator could have been heard then. Pulses are still compared only over one connection.

**Test.** The story `a_gateways_wait_for_a_leader_ends_even_if_its_connection_to_the_ledger_keeps_breaking`.

**Cost.** V37's limit now holds for such a ledger too. If the only coordinator that remembers the newest version has not spoken in those 10 s, the older version is served until it does.
