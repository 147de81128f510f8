# K24. A batch whose put never ended could be served, and then vanish

**Found by** a review (by a model) of the project's own leads.

**How it showed.** A put was cut short when one of the store's servers had the batch. A peer read it there, and served it. If that server and the peer's journal were then lost, the row was gone. It was never acknowledged.

**Cause.** A reader took whatever it could read for durable.

**Fix.** A batch's claim stands until its put has succeeded. An embedder that finds both puts the batch again before it counts, and passes it over if that fails.
At first it then numbered its next batch below that one, which the schedules caught (seed 194). Batches with no submission have no claim, and runs only read, so those two still take what they find.

**Test.** `a_batch_whose_put_never_ended_is_not_served_and_then_gone`, and `a_batch_whose_put_has_ended_is_not_put_again`.

**Cost.** One more read for each of a peer's batches that no ping has named yet, and one more put if its claim still stands.
