# K51. Two checks had been loosened along with fixes

**Found by** a reviewer (a model) of the fixes, by reading.

## A refusal for want of the bank alone

**How it showed.** The checker's rule allowed that refusal for anyone on the roster, since an erasure might be waiting. A test then showed that no history reached the rule, so `tribunal check` also rejected the true refusal.

**Cause.** The checker knew nothing of erasures that had yet to be served.

**Fix.** The rule is as it was. `check/src/erasures.rs` reads the bank's log of updates, and the refusal is fair only if that has an erasure of the same customer, which the answer's revision lacks, and whose position is no later than the answer.

**Test.** `a_refusal_for_want_of_the_bank_alone_is_fair_only_while_that_customers_erasure_waits` was seen to fail both when no such refusal is accepted, and when all are.

**Cost.** A history with such a refusal has the log read once. The checker still rejects the refusal of an added customer whom a gateway had no time to ask about, since no log shows that.

## A rollback beside a hung store

**How it showed.** [K32](6-K32-a-rollback-beside-a-hung-store.md)'s test had given the member 8 s to be present, and with the fix gave it 600 s.

**Fix.** It has 8 s again, for an updated customer too. They are counted as 160 rounds of 50 ms in which the nodes concerned answer, so a stall of the machine uses up one round. At a load of 45 all the rounds took 8.3 s, and the member was present in the first.
