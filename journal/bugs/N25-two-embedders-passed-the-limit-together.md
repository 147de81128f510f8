# N25. Two embedders together took too many new customers

Found by an independent review of the fix of [N8](N8-too-many-new-customers.md), on real processes.

**How it showed.** Each of the bank's two embedders was handed 2,125,000 new customers at the same moment, and both submissions were taken. `erase` was then refused, with the advice to run `refresh`. Nothing was lost.

**Cause.** Each embedder counted the room before it appended, and an append that was overtaken by its peer's was repeated without a new count.

**Fix.** A count says up to which position it holds, and a submission that comes later is counted again, as N8 describes.

**Tests.** `a_submission_is_not_taken_once_another_embedder_has_used_the_room_that_it_counted_on`, in `updates`. The review's script is kept beside those of the known issues, and must now pass.
It runs only on request, since it takes about 6 GB of memory.

**Cost.** That of N8.

**Since 5.0.0** the log is made of [streams of batches](../streams-of-batches.md), and the test is `intake::headroom::two_embedders_together_take_no_more_new_customers_than_there_is_room_for`.
