# U88 again. A standby can serve a dropped row for 10 s

**Found by** a developer (a model) who wrote [U88's](U88-a-cache-outlived-a-sweep.md) lost test again. **It is open.**

**How it shows.** One embedder drops a stranger's row that has waited in vain. Its peer still gives that row until it next checks the packs, which it does every 10 s. If the bank added that customer just then, and the peer were asked, no reasons could be given for their decisions. It was shown only on the log. The row is the member's true last one, and never an erased one.

**Cause.** A look does not list the packs, so it misses that one has been thinned.

**Fix.** None has been tried.

**Tests.** `a_standby_serves_no_row_from_its_cache_that_its_peer_has_dropped` is expected to fail. `a_standby_forgets_a_row_that_its_peer_has_dropped_when_it_next_checks_the_packs` holds the bound.
