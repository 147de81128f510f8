# K2. The loss of a site could be silent, and the model allowed a false gap (K42)

**Found by** the project's own reading of its change to late sites.

**How it showed.** With the far mirror silent and the ledger away, the far copy closed a stream short, and `--check` passed.

**Cause.** Only the ledger knew of answers that had left with one site.

**Fix.** There are none now: see [K1](6-K1-a-lost-site-took-answered-decisions.md). A stream ends no earlier than the store's spares do, and is not closed while any of them waits to be adopted. The messages that told the far copy and the ledger of a late site are gone.

**Test.** `a_late_site_and_the_store_have_every_answer_and_say_where_the_stream_ended` has no ledger, and passed two of seven decisions for a whole log before the fix.
The model has lost both of its excuses for a late site: it needs no ledger to show a loss unless a disk returns as an image, and allows no false gap when either site is lost.

**Cost.** On two sites, an old image of one disk, together with the loss of the other site, now shows only through the ledger's count. So does a store that is put back just as a site is lost.
