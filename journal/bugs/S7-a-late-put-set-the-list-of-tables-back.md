# S7. A late put could set back the list of the tables that were read

Read from the code by an independent tester, and noted under [V27](V27-a-late-put-in-the-overlay.md).

**How it showed.** A run read an older export, which lacked an update. A put from the run before then landed again, and the list forgot that. The next export, which lacked the update too, was taken to contain it.

**Cause.** The list was one object that each run overwrote, and S3 can apply a put long after it was acknowledged.

**Fix.** Each list has the next number for its name, under `tables/read/`, and is written only if that is free. The highest counts, and the last two are kept. The old object is read until there is a numbered one.

**Test.** `a_late_put_does_not_make_a_member_forget_that_its_exports_have_gone_back`, in `updates`, was seen to fail without the fix.

**Cost.** A run whose table has changed makes a few more calls to the store.

**Later.** A put that had failed could still land after a run that read the last table again, and so wrote no list. Every run now writes one, which takes that number or follows it.
