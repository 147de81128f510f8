# O32. A receipt fails while a site is silent

**Found** by a checker, written by a model, in 7.0.0. Requests for receipts got 502 after 5 s, also at the surviving site.

**Cause.** A receipt for a changed row reads its entries from the bank's store, since their signatures are not kept in memory. If both surviving Garage servers prefer the silent one, every read stalls until TCP gives up on it. So it shows only in some losses.

**Open.** [A shorter `tcp_retries2`](../dismissing-through-the-store.md#the-stores-own-stall) narrowed it. Requests that were sent in the first 9 s of a loss failed, and now those of the first 3 s do. A frozen site, which the relay deals with, cost none.

**Not tried.** A longer deadline would only turn the failures into waits of 7 s. Keeping every entry's signatures and proofs in the gateways would cost memory for each changed row. The embedders hold an entry for only 5 s.

**Test**, which is expected to fail: `serving::open_bugs::a_receipt_for_a_changed_row_outlasts_a_stall_of_the_store_as_its_score_does`.
