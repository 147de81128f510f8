# V17. One damaged patch stopped all tidying of an archive

Found by the review of 1.0.0.

**How it showed.** One byte was cut from a patch, and every later run left a whole table in that member's store. The case is
`one_damaged_patch_stops_all_tidying.py`.

**Cause.** The sweep gave up at the patch, before it had deleted anything.

**Fix.** The sweep warns, and treats the patch as absent. It keeps whatever that run still has, and makes the patch again if the table is still there.
Otherwise `reasons` fails for that version and those that lean on it, with an error that names the patch, and `doctor` warns of it.

**Test.** `a_damaged_patch_is_reported_and_costs_no_later_version_nor_any_room`.

**Attacked.** An independent review only read this fix, and found nothing. It saw the test fail without the fix.

**Cost.** `doctor` reads each signed manifest and its patch, for 5 s at most.
