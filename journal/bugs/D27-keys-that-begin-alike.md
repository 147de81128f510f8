# D27. `reasons` refused two customers whose keys begin alike

**How it showed.** Found by the review of 1.0.0. The IDs `ipigdhbegleldmee` and `libjdmeeoaakafpi` share the first 64 bits of their keys, and took under two minutes to find. With both on a roster, neither could be given reasons.

**Cause.** The archive knows a customer by those bits, which are all that two rosters have in common.

**Fix.** A member does not know the whole keys of a roster, so patches cannot be keyed by them. Instead each patch holds the rows of such customers whole, under their salted fingerprints.

**Test.** `two_customers_whose_keys_begin_alike_each_get_their_own_row` was seen to fail without the fix.

**Cost.** Making a patch, or reading a whole table, takes one more pass over the roster.
