# D33. `reasons` explained a stranger by another customer's row, if their keys began alike

**How it showed.** Found by an independent tester of the fix of D27. Only `ipigdhbegleldmee` was on the roster. The gateway refused `libjdmeeoaakafpi` as unknown, but `reasons` gave it the other's bins and log-odds.
It takes two IDs that share the first 64 bits of their keys, and in practice those must be crafted.

**Cause.** The archive believed those bits whenever only one customer on the roster had them.

**Fix.** A whole table has its roster, so the customer is looked up in that too. A patch says whether the next table has the very same roster, and otherwise keeps five salted bytes of each fingerprint (`member/src/archive/tags.rs`).
Patches that an earlier build made have neither, and are believed until they expire.

**What was not chosen.** Keeping those bytes only for the rows that have changed would be smaller. But a member cannot compare two rosters by more than the first 64 bits, since their salts differ.
So it would miss one such customer who takes the other's place with the same cells.

**Tests.** `a_whole_table_has_no_row_for_a_stranger_whose_key_begins_like_a_customers`, its like for a patched table, and `a_customer_who_takes_the_place_of_one_whose_key_begins_alike_has_no_row_in_earlier_versions`
were seen to fail without the fix. The test of a patch's size keeps its limit, and now counts the five bytes apart.

**Cost.** Each version after which the roster changed takes five more bytes for each customer, in each member's store. With 40 million customers and a change every night, that is 200 MB a night, or 18 GB over the default 90 days.
