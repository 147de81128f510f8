# K3: a leader that died in a put caused a false loss

**Found by** our own fault runs, and then a tester (a model) of recorded requests, who repeated it.

**How it showed.** The store listed the name of an entry whose put was cut short, and found no object. The next leader reported a loss and collected all updates anew, and earlier decisions lost their receipts.

**Cause.** `Shelf::newest` counted every listed name as a revision that had been used.

**Fix.** The last name, if it has no object, shows only that the entry before it was chosen. Its own revision is free. If that entry had been chosen and was then lost, the ledger or a floor says so, as when the name has gone too. `Shelf::finish` no longer votes again for an entry whose successor has a name: the test found that it would have tried for ever. Receipts now also outlast a true loss: see [History outlasts a loss](../history-outlasts-a-loss.md).

**Test.** `a_name_that_a_put_left_without_an_object_is_no_loss`, in `bundle`.

**Cost.** One more listing, when a name has no object.
