# J3. An honest training was told to roll back

**Trigger.** 7% of a member's customers turn risky in a refresh, and the next night trains.

**Cause.** An overhaul was recognised by rises above the troughs, which remember earlier tables' rises too.

**Fix.** It also needs rises above the peaks, which only this run can have brought. One that excuses nothing gives no warning.

**Cost.** The leaps that such a training brings get their `replay`, where most were excused.

**Test.** `rises_from_an_earlier_table_make_no_overhaul_of_new_towers`.
