# K24. A batch whose put never ended can be served, and then vanish (open)

**Found by** a review (by a model) of the project's own leads.

**How it shows.** A put is cut short when one of the store's servers has the batch. A peer reads it there, and serves it. If that server and the peer's journal are then lost, the row is gone. It was never acknowledged.

**Cause.** A reader takes whatever it can read for durable.

**Left to try.** Put a peer's loose batch again before serving it, as `put_again` does before a retry is acknowledged. That costs one more put for each such batch. It has not been built.

**Test.** `a_batch_whose_put_never_ended_is_not_served_and_then_gone` is expected to fail.
