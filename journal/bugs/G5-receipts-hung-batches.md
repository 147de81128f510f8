# G5. A few receipts hung a token's batches while the store was silent

Found by the review of 1.0.0.

**How it showed.** After some requests for receipts, whose clients had left, a batch of 100 got no reply from a gateway that said it was ready (`receipts_stall_batches_while_store_hangs.py`).

**Cause.** A receipt waited for the bank's store on one of the workers that the token's large calls need, for up to five minutes. It kept its place in admission too.

**Fix.** Each token's receipts have workers of their own. A request gives up its place in admission first, and gets 502 after 50 deadlines, which is 5 s by default. The job keeps its worker until the read ends, so reads that hang cannot pile up.

**Test.** `edge::silent_store::receipts_that_wait_for_the_store_end_in_502_and_hold_up_no_batch`.

**What failed.** Nothing else was tried.

**Attacked.** An independent review read the fix and its test, and found no fault. It ran nothing new.

**Attacked again.** A later review sent 1,500 requests for receipts from 300 threads while the store hung, and half of those hung up. The others all got 502, every batch and single application meanwhile got 200 within 3 s, and receipts came back with the store.

**Cost.** A store that takes over 5 s to give what a receipt cites now means 502, where the receipt came late. A token that asks for both receipts and batches can keep twice as many workers busy.
