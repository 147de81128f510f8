# K7. Batches went missing from a busy Garage (cause not proven)

**Found by** our own runs at full size. A tester (a model) could not repeat it.

**How it showed.** With no fault, the bank's embedder twice found 0.2 s of updates missing from the store, and put them back from its journal. Nothing said whether they had been acknowledged.

**A likely cause, from reading.** Garage ends a put once two of three servers have it, and answers a listing from any two. While a peer's put is under way, one listing can have the batch and the next can lack it. `Reader::look` took whatever it had read before a listing, and did not find there, for lost. Such a batch has not been acknowledged, and putting it back is harmless. [K24](6-K24-a-half-written-batch-is-served.md) has the same root.

**Change.** The warning now says which of the batches that process had acknowledged. It cannot speak for a peer, so read every embedder's log. K24's fix removes that cause, since a peer's batch now counts only once some put of it has ended.

**Test.** `a_batch_that_is_still_being_put_is_not_taken_for_lost_by_the_next_listing` plays that cause on a pretend store. It has not been repeated on Garage, and the old logs cannot say whether those batches were acknowledged.

**Cost.** One span of numbers in memory for each stream.
