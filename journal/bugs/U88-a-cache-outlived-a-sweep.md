# U88. An embedder's caches kept the rows that its peer had swept

This is the cause that [U83](U83-a-standby-answered-from-a-swept-row.md) and [U93](U93-a-standby-replayed-a-swept-row.md) share. An independent tester named it.

**How it showed.** As U93. Its fix passes over the rows that an erasure has ended, but a sweep drops others too, such as a stranger's row that has waited for too long. A standby that replayed the log could still give one of those to an added customer.

**Cause.** `Log::segment` gave whatever it had cached, and would also load a pack that a sweep had replaced and not yet deleted.

**Fix.** Before a reply reads any position that a sweep can have reached, the embedder drops from its caches every object that a pack has replaced. It loads no such object either.
Its index of customers now only says where to look, and an added customer whose row is not in that segment counts as having none. This replaces the fix of U83, which read the whole log again inside a reply.

**Tests.** `u88_a_standby_reads_no_row_that_its_peer_has_swept`, in `updates/src/tests/archive.rs`, was seen to fail without the fix. The tester's script for U93 holds with this fix alone, when that of U91 is switched off.

**Cost.** A reply lists the packs if its version is behind another, or if an added customer has a row in the log. Loading a pack takes one more listing. An added customer's row is read from the log even if the table has a newer one.

**Heirs.** `a_standby_replays_no_row_that_its_peer_has_swept` has an erased row, on real processes. `a_standby_serves_no_row_from_its_cache_that_its_peer_has_dropped` has a stranger's, and showed that [this part had come back](6-U88-a-cache-outlived-a-thinning.md).
