# K7. Batches went missing from a busy Garage (open in part)

**Found by** our own runs at full size. A developer (a model) saw it again on three Garage 2.2 servers, under a feed of 200 rows a second, while one of them was being refilled.

**How it showed.** The bank's embedder found updates missing from the store, and put them back from its journal. This time it had acknowledged them. Garage's logs show the last of those batches being put again, on each server in turn, just before.

**Cause.** Garage ends a put of 3,072 bytes or more by marking its version complete, which drops the older ones. If the client hangs up during that step, Garage marks the new version aborted, and no object is left.
Nodes often put a stored name again: for a retry, to [make it durable](S18-an-object-that-was-seen-was-not-durable.md), or on the next server when one is slow. And they hung up on a server that was outrun, which takes no fault. Any object of that size could go, not only a batch.
With no node involved, we put 100 objects twice and hung up on each second put. Five were gone. None was if we waited for the reply, or if the objects were small. Garage's source has a fix from 2.6.0 on (its commit c957a4a6), which we have not run, since conda-forge had only 2.2.

**Fix.** On Garage, an object of that size which exists is replaced by a multipart upload, whose end is never taken back. Hanging up on 150 of those lost none. A put that nobody waits for any longer goes on for up to a minute.

**Our earlier guess** was that one listing has a batch whose put is under way, and the next lacks it. That happens too: to 40 of 1,371 new objects in 7,882 listings, and to none whose put had ended. It loses nothing, and [K24](6-K24-a-half-written-batch-is-served.md) ended its false alarm. The logs of the runs at full size cannot say which cause they met.

**Test.** In `late_puts`, `an_object_on_garage_outlasts_a_node_that_dies_while_it_puts_that_again` and `an_object_on_garage_outlasts_a_put_that_it_has_overtaken_and_that_is_given_up` both fail without the fix. On real Garage we had a `Store` give up on 300 repeated puts. Without the fix, each of the three runs that ended met an acknowledged object that no read found. With it, none of four did, nor did one in which the puts' runtime was ended too. The guess has `a_batch_that_is_still_being_put_is_not_taken_for_lost_by_the_next_listing`.

**Cost.** On Garage, each such put first asks whether the object exists, and a replacement takes twice as long: 531 ms against 255 on a busy machine. A put that was given up lands late more often, which callers have always had to allow for.

**What is left.** A plain put can still take an object if its node dies in that last step, or if Garage itself fails there, or if over 128 puts have been given up at once. It must be a put of a new name that another has overtaken, or a process's first, before a reply has shown that this is Garage.
`an_object_on_garage_outlasts_a_node_that_dies_in_a_put_that_it_has_overtaken` is expected to fail. Uploading new names in parts too would close the first case, but we tried one that is left unfinished: it keeps its bytes under a name that no listing of objects shows, so no erasure would reach them. It would also double every put's time.

**Since 7.0.0** [this is closed](7-K7-a-plain-put-could-take-an-object.md), and no put goes on after its caller has gone.
