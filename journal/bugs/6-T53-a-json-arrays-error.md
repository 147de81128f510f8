# T53. A JSON array got a misleading error

**Found by** a tester (a model) of members' files.

**How it showed.** An update was told that it had no `customer_id` column, or that JSON cannot be read.

**Cause.** JSON was known only by its first two bytes, and the advice was meant for tables.

**Fix.** It is known after any spaces or byte-order mark, and the error says how an update must be written.

**Test.** `a_json_array_is_refused_for_what_it_is_however_it_is_spaced`, in `data`. It was seen to fail without the fix.

**Cost.** None.
