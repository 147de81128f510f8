# V27. A late put in the overlay could give a receipt another entry's head

Found by the review of 1.0.0, from the code.

**How it showed.** A put that S3 applies late can bring back an object that was deleted. [The list of harmless cases](../the-s3-server.md) was older than `updates/` and `overlay/`,
so a test now puts back every object that either has ever deleted, and compares what is read.

That did no harm in `updates/`. A loose segment counts only above the packed mark, a pack yields to the one that replaced it, the highest mark wins, and the next tidying or expiry deletes them again.
In `overlay/`, a coordinator that had slept could put a rival entry under a name that packing had freed. It was told that its write did not count, and gateways follow the chain of digests past it.
But a receipt looks its entries up by number, and until the next tidying it took the rival's signed head, or failed to find its row.

**Cause.** `Shelf::find` preferred a loose entry to a packed one, without looking at the mark.

**Fix.** A loose entry counts there too only if the mark, which is read afterwards, is below it.

**Tests.** `objects_that_are_put_late_after_their_deletion_change_nothing_that_is_read`, in both `bundle` and `updates`. The first failed before the fix.

**What was only read.** Two objects in `updates/` are overwritten, so a late put can set them back. Older `ages` only keep rows for longer, and an older list of the tables that were read lacks what a run within those minutes added. That was later mended, as [S7](S7-a-late-put-set-the-list-of-tables-back.md).

**Cost.** A receipt makes one more small listing for each loose entry that it cites.
