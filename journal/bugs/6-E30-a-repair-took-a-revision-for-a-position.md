# E30. A repair took a revision for a position

**Found by** a developer (a model), in what [E11](6-E11-a-guessed-position-in-a-repair.md) had left.

**How it showed.** `update` prints a revision. Given that as `--first-at`, the repair succeeded, but put the file below every earlier row and table, so the lost update stayed lost.

**Cause.** Any number up to the end of the loss was believed.

**Fix.** A position must lie within one of the log's streams, or within the loss.

**Test.** `a_repair_refuses_a_revision_in_place_of_a_position`.

**Cost.** None.

**No more can be checked.** Take two histories that differ only in the order of a file and an erasure, both in lost batches. Every copy of that order is gone, so the nodes hold the same bytes after both, and the true number in one is a false one in the other. To believe no number is what `older` and `newer` do.
Likewise for [E10](6-E10-a-repaired-file-from-before-the-gap.md): a file from before the backup may also have been sent again inside the loss, and the operator's handing it in says so. Keeping every file's digest for good would only let the repair ask once more, and would leave the log unbounded.
