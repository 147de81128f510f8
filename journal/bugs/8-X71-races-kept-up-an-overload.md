# X71. One stall of a store with many addresses became a lasting flood

**Found** by a tester (a model) in 7.0.0, after the run at 250 million customers had shown that 70% of the store's calls were our own. After one stall of 2 s, three quarters of all calls were reads of an absent object, for as long as the load lasted.

**Cause.** Each call that had lasted 250 ms had its server race all the others. Those reads made calls last longer.

**Fix.** The races, the repeats at the same server and the rounds are one loop with one budget. [Calls to a bucket](../calls-to-a-bucket.md) has the design and what it cost.

**Tests.** `calls_that_wait_through_a_stall_of_every_server_cause_few_others`, and `store::calls::tests`, whose pretend servers share a queue.
