# E93. A caller that hung up freed its room while its batch was being written

**Found by** a tester (a model) of the clients.

**How it showed.** The bank sent 2.2 million new customers, and hung up as the commit began. Its other embedder then took 2.2 million more. Both batches landed, so the version was overfull, and an erasure got 409.

**Cause.** The call held the reservation, but the write goes on without the call. A feed's group did the same.

**Fix.** A reservation travels with its submission. It ends when that leaves the queue unwritten, or when its write ends.

**Test.** `room_is_held_while_a_batch_is_written_although_its_caller_has_hung_up`.

**Cost.** None.

**What stays.** A put that fails frees its room, although a store may yet apply it. That is from reading, and has not been shown.
