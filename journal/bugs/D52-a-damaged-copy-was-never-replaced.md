# D52. A damaged outline on a coordinator's disk was never replaced

Read from the code by an independent tester of the fix of [D46](D46-a-lost-outline-gave-an-erased-rows-reasons.md).

**How it showed.** A coordinator's copy of an outline was damaged, and the store later lost its own. The outline was then gone, or, if the damage had left it readable, came back wrong. The copies of charters and heads were never replaced either.

**Cause.** The store and the disk were compared only by their objects' names.

**Fix.** At its start and each hour, a coordinator reads its copies. It replaces a charter or heads that fail their digest, and an outline that differs from the store's, unless the store's cannot be parsed.

**Test.** `models::a_damaged_copy_is_replaced_while_the_store_has_a_sound_one`, in `control`, was seen to fail without the fix.

**Cost.** Each coordinator reads up to 64 outlines from the store each hour.
