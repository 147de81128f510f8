# L28. A damaged list of a day's streams was never replaced

Found by an independent tester, behind the fix of [L21](L21-a-restore-leaves-a-false-unlisted-day.md).

**How it showed.** A day's list was cut short in the store. `decisions --check` failed from then on with nothing lost, although the gateways had sound copies.

**Cause.** A gateway put a list back only if its name was absent.

**Fix.** It reads the stored list, and replaces one that fails its digest.

**Test.** `lists::a_restore_that_loses_only_a_days_list_leaves_no_gap`, in `decisions`, now damages the list too, and was seen to fail without the fix.

**Cost.** Each gateway reads every list from the store once a minute, in place of one listing.

**Later.** A list that the store would not give stopped the mending of later ones, and all retiring of streams. Each day is now retired by itself. The test covers only the mending.
