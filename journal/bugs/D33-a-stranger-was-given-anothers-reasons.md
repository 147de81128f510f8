# D33. `reasons` explains a stranger by another customer's row, if their keys begin alike

This bug is fixed for a table that is stored whole, such as the newest version's, and open for one that has become a patch.

**How it showed.** Found by an independent tester of the fix of D27. Only `ipigdhbegleldmee` was on the roster. The gateway refused `libjdmeeoaakafpi` as unknown, but `reasons` gave it the other's bins and log-odds.
It takes two IDs that share the first 64 bits of their keys, and in practice those must be crafted.

**Cause.** The archive believed those bits whenever only one customer on the roster had them.

**Fix.** A whole table has its roster, so the customer is now looked up in that too.

**Why the rest is still open.** A patch keeps no roster, and a member cannot compare two rosters by more than those bits, since their salts differ. A whole fix keeps some of every fingerprint in every patch,
which changes the format, and makes a patch grow with the roster and not with the changes. That was built, with five bytes a customer, and undone. An independent tester showed that one new customer a night then made each retired version
50 times larger, so that a quota which the documents recommend stopped all runs within 17 nights. That was worse than this bug, which takes two crafted IDs.

**Tests.** `a_whole_table_has_no_row_for_a_stranger_whose_key_begins_like_a_customers` was seen to fail without the fix, and `a_patched_table_has_no_row_for_a_stranger_whose_key_begins_like_a_customers` is expected to fail.

**Cost.** None.
