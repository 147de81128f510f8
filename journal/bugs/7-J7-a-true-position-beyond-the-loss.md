# J7. A repair refused a true position beyond the noticed loss

**Trigger.** The whole consortium is restored, and the bank's backup is older than a member's last files. `--first-at` with their true positions got 400.

**Cause.** The intake took the loss's end for the last position ever given out. It is only the last that a survivor has heard of.

**Fix.** While a loss is open, any position from its start to the embedder's clock is taken. Three things had relied on the old bound. A file called `newer` lies at the loss's end, and must still outrank one from beyond it. A repaired row from there must not pass for a customer's return after an `--erase`. And `outranked_by` must see such rows.

**Cost.** A wrong number in that range is believed. A true one from a clock that was ahead of today's is refused, since it would outrank what is acknowledged next.

**Test.** `a_repair_takes_true_positions_from_beyond_the_loss_that_was_noticed`.
