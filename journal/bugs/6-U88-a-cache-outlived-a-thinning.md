# U88. A standby could serve a dropped row for 10 s

**Found by** a developer (a model) who wrote [U88's](U88-a-cache-outlived-a-sweep.md) lost test again.

**How it showed.** One embedder dropped a stranger's row that had waited in vain. Its peer still gave that row until it next checked the packs. If the bank had added that customer just then, no reasons could have been given for their decisions. It was shown only on the log.

**Cause.** A look does not list the packs, so it missed that one had been thinned.

**Fix.** A summary's name counts the thinnings, and each thinning writes a new one. A look that finds another count lists the packs. If an embedder dies between the two writes, the check every 10 s still finds out.

**Test.** `a_standby_serves_no_row_from_its_cache_that_its_peer_has_dropped`.

**Cost.** A look, a put and a deletion for each pack that is thinned, and then one slower look at each peer. Older summaries count as 0.
