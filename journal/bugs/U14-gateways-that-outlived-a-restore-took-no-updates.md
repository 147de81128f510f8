# U14. Gateways that outlived a restore took no more updates

**How it showed.** Found by the review of 1.0.0. The ledger and the bank's store went back five revisions while the gateways stayed up. No later `update` returned, and the gateways ended up refusing everything.
The case is `gateways_that_outlive_a_restore_never_take_updates_again.py`.

**The cause.** The leader gave out the same revisions again. Gateways ignored those, could not chain the later ones to what they held, and reported a loss that the leader could not find.

**The fix.** The leader compares its head with each registered [floor](U5-a-restore-of-the-banks-site-forgot-erasures.md). If a floor has a higher revision or position, or the same revision with other positions,
it begins the overlay again above both. If the leader has already passed a gateway's revision, that gateway reads the entries from their beginning, and goes on answering from what it has meanwhile.
That forgets no erasure, because its floor still holds the positions. A floor counts towards "served" only if it has the head's positions as well as its revision.

**The tests** are `gateways_that_outlive_the_banks_restore_take_later_revisions_and_versions_by_themselves`, in `serving/floors.rs`, and the story `the_leader_goes_on_above_a_floor_from_entries_that_it_has_lost`.

**Attacked.** An independent review read the fix and ran the case again. In the witness's six restores of the ledger and stores, one of them under running gateways, the documented repairs brought back full service.

**Attacked again.** A later review attacked the change under "Found later" on real processes, beside a steady stream of updates. It put back the ledger, the store or both, six times, with a gateway running, frozen or dead, and it paused the leader
again and again while a gateway restarted. All 27 `update`s returned, and no gateway then gave a full answer without the change, or named a lower revision.

**Cost.** The leader lists the gateways twice more each second. A gateway that cannot chain a head reads the overlay once more for that head.

**Found later.** The test failed in two runs of eight. While the leader waited out forgotten leases, it held on to a head from before the overlay had begun again, and then declared that one served. No gateway answered without
the update, but `update` named an earlier revision than the one that had it. The leader now reads the head afresh until it lists every lease, and no gateway's floor is beyond what it has announced.

That costs some availability, as an independent review showed. A new leader that cannot read the bank's store has announced nothing, so it declares nothing, and `update` waits until the store is back.
Before this last change it returned after 9 s during the outage. Nothing is lost. The test shows the race only by chance, and passed eight times of eight with the change.
