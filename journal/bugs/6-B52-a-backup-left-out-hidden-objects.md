# B52. A backup left out objects that were hidden for a moment

**Found by** a tester (a model) of the operator's tools.

**How it showed.** An empty folder lay over the store for 0.4 s. `backup` succeeded without 17 to 31 of 161 objects.

**Cause.** It took any listed object that it could not find for one that was on its way out.

**Fix.** If any has vanished, it lists the store again. It makes no snapshot if one is back, or if the store has no version left.

**Test.** `objects_that_are_hidden_for_a_moment_are_not_left_out_of_a_snapshot`, seen to fail without the fix.

**Cost.** One more listing, in a backup during which something was deleted.
