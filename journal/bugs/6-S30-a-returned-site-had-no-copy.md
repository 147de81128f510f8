# S30. A site that `start` had brought back had no copy of what it had missed

**Found by** CI, in which `each_site_is_lost_in_turn_and_returns_with_old_or_empty_disks_and_nothing_is_lost` failed after its last refresh. The message was lost, but one of seven more runs hung at that step, where `decisions --check` could read a file from no server.

**How it showed.** The test loses each of three sites in turn with its disks, and has `tribunal start` bring each back first. Listing Garage's blocks every 4 s showed that about 40, all written while north was away, were on the third site alone when that was lost. That was so in the runs that passed too, where nothing read the lost objects again.

**Cause.** Garage sends names from the server that has them, and `start` ran its last repair only on the one that had returned, although the manual says all three. The manual did not wait for the objects' bytes either, which a server fetches only some time after it has their names.

**Fix.** `start` repairs the names on every server, until the returned one counts as many as its peers. It then has that one fetch the bytes. The manual has both steps.
Our first try trusted the workers' empty queues, and left an empty server with 11 names of 264: it had refused the rest while it lacked the layout, and a repair is done once two servers agree.

**Test.** That test now looks on each returned site's disk for an object that it had missed, and ends by reading every object of the bank's store. The second check alone passed without the fix.

**Cost.** `start` returns later, by the time that it takes to copy what the site lacks, and fails if one step of that takes over five minutes. The site's nodes are started before that.
