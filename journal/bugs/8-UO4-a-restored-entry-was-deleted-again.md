# UO4. The coordinator deleted a restored entry again

A tester, a model, found it. 7.0.0 loses the receipts too.

**Trigger.** The bank's store lost a loose entry of updates, and its neighbours were packed. `backup` noticed, and `restore` put it back. The next tidying deleted it, so its decisions got no receipts and every backup failed.

**Cause.** Tidying took every loose entry below its mark for a late put of one that is packed.

**Fix.** It first packs any that a kept version needs and no pack has. Receipts work again from that tidying on, which follows the next update.

**Cost.** One more listing in each tidying while the packs have a hole, as they do after a loss or a leap. A deposed leader's entry that lands in such a hole is packed too, as it always was above the mark.

**Test.** `an_entry_that_is_restored_after_its_neighbours_were_packed_is_packed_too`.
