# U3. A resent erasure was acknowledged from memory, although the store had lost it

Found by the review of 1.0.0.

The bank erased a customer, its store was put back, and one more update came before the embedder looked. No loss was noticed, the erasure was sent again under its ID and succeeded, and later versions
scored the customer. `resent_update_is_dropped_after_a_restore.py` showed it.

An embedder checked only that its last object was listed, so one append hid the hole, and it answered a known ID without asking the store.

The check after each put, from [U1](U1-forked-log.md), now finds the hole. A known ID is answered only once its entry has been read from the store, past every cache. And every 2 s, also while
appends go on, `Log::inspect` compares the store's whole listing with the objects that the embedder knows.

The tests are `a_submission_that_the_store_has_lost_is_stored_when_it_comes_again` and `a_running_embedder_puts_back_an_old_pack_that_goes_missing` in `updates`.

**Attacked.** An independent review ran random histories of two embedders with journals, under updates, erasures, retries, packs, restarts and repeated restores, and the witness with seed 7341 on `bank-store,member-store`, which was clean. No retry was acknowledged without being stored.

**Cost.** A repeated submission takes two or three calls to the store, and fails while the store is down. Each embedder makes three more listings every 2 s.

**Heirs.** `an_erasure_that_the_store_has_lost_is_stored_when_it_comes_again` is this history, and `a_pack_that_is_lost_or_damaged_is_put_back_or_reported` takes a pack from under a running embedder.
