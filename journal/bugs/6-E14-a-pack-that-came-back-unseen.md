# E14. An embedder reported a loss that its peer had put back

**Found by** the schedules of updates, at seed 11308.

**How it showed.** A restored store had a pack's summary, but not the pack. One embedder reported the loss, the other put the pack back from its journal, and the first went on reporting it.

**Cause.** A quick look lists the packs only if the summaries show something new, and this one had never gone. So the gap stayed until the next check in the background.

**Fix.** A look also lists the packs while a note says that some of a gap has been put back.

**Test.** `a_pack_that_a_peer_puts_back_under_an_old_summary_is_no_loss`. Its seed and its story were seen to fail without the fix.

**Cost.** If batches are put back and then lost again, each look lists the packs until the repair.
