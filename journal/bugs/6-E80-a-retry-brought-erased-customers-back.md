# E80. A retry brought erased customers back

**Found by** a tester (a model) of the fixes to erasures.

**How it showed.** One of the bank's embedders acknowledged a file and then its customers' erasure, while the other was paused. The first lost its disk, and the store was put back. The file was sent again under its ID just as the second woke, with listings slowed to 500 ms. It was taken as new, and all 150 customers were scored, even after `repair lost-updates --erase`.

**Cause.** A batch that a ping names counts as lost only after the next look. A retry that was numbered in between passed the check for lost IDs. The exchange had handed the erasure back by then, so its rows knew of that, and passed for returns. The claim's own look then found the loss, and the batch was put regardless. A repair's check that the gap has not moved had the same fault.

**Fix.** A batch is put only if its claim's look leaves the losses as they were when it was made. Otherwise it is made again.
The erasure can also arrive well before any ping. It records its batch, so the bank now takes it as proof of lost IDs, up to the position of its copy, until a cursor names that batch or those IDs would have expired.

**Tests.** `a_retry_is_refused_if_the_loss_is_named_between_its_look_and_its_numbering`, `a_retry_is_refused_if_only_the_erasure_that_was_handed_back_shows_the_loss` and `a_file_is_refused_if_the_loss_comes_back_after_the_look_for_its_commit`. They run the real log on a pretend store. The tester's script was not kept.

**Cost.** A commit that meets a change in the losses makes its claim twice. A bank that gets an erasure back whose batch nobody remembers refuses IDs that `Made-After` does not vouch for, as after a repair.

## Open

This was [fixed in 7.0.0](7-E80-a-retry-with-no-word-of-the-loss.md).

A retry that is stored before any word of the loss has reached its embedder still counts as new, until a journal brings the first copy back. At another member it may know of an erasure that was handed back, and is then served if the bank adds the customer again: `a_retry_that_is_stored_before_any_word_of_the_loss_brings_no_erased_row_back`. At the bank that takes an erasure which 5.0.0 made.

Two fixes were weighed, and neither was built. To ask a gateway before each put adds a round trip to every commit, and would store no erasure while the gateways are down. To store each `Made-After`, and withhold the row once a loss above it appears, changes the batches' format and the verdict on rows that have been served.
