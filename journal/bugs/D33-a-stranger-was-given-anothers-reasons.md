# D33. `reasons` explains a stranger by another customer's row, if their keys begin alike

**How it showed.** Found by an independent tester of the fix of D27. Only `ipigdhbegleldmee` was on the roster. The gateway refused `libjdmeeoaakafpi` as unknown, but `reasons` gave it the other's bins and log-odds.
It takes two IDs that share the first 64 bits of their keys, and in practice those must be crafted.

**Cause.** The archive believed those bits whenever only one customer on the roster had them.

**Fix.** A whole table has its roster, so the customer is now looked up in that too.

A patch keeps no roster. Its entries now have 31 salted bits of the earlier customer's fingerprint instead. A row belongs to whom the nearest patch that changed it says, or else to whom the whole table's roster says.
So an unchanged row costs nothing. For a changed one, those bits take the place of the key's low half wherever the high half is enough to find it. A newcomer's entry no longer has cells, which nobody read.

**What failed.** The first attempt kept five bytes of every fingerprint in every patch, and was undone. An independent tester showed that one new customer a night then made each retired version
50 times larger, so that a quota which the documents recommend stopped all runs within 17 nights.

**What that left.** One of two such customers could leave on the very night on which the other joined, with the same cells. The patch then had no entry, since two rosters' salted bits are unrelated whether or not the customer is the same.

**Whole fix.** With a roster, the bank sends the trainers a *tag* of two bytes for each customer, which is keyed by the bank's secret and not by the night's salt. A patch has an entry wherever the tag changes. Nobody but the bank can search for a pair that shares it, and a crafted pair does so by chance once in 65,536.
A member keeps the tags for as long as the roster, and patches do not grow. They were first put in the roster's own file, which was less code, but cost every bundle and gateway two bytes a customer. A new key at the bank changes every tag, so that night's patch has an entry for everyone.

Two other ways were worked through on paper. A member could compare the full keys in its own files, but it has none for a customer of whom it holds no record.
The bank could name such pairs, but it does not know which two rosters a member will patch together.

**Tests.** `a_whole_table_has_no_row_for_a_stranger_whose_key_begins_like_a_customers`, its twin for a patched table, and `patches_tell_apart_two_customers_whose_keys_begin_alike_and_who_come_and_go` were seen to fail without the fix.
`a_patch_notices_that_a_customer_has_given_way_to_one_with_the_same_cells_and_a_like_key` failed without the tags.

**Cost.** A patch takes about four bytes more for each customer who leaves, and for a changed row whose key shares its high half, which is one in a hundred on a full roster. It takes a row less for each who joins.
In the test with 70,000 customers and two columns, a night with no change went from 5,478 bytes to 5,520, one with 1% changed from 33,785 to 34,179, and one with every row changed from 624,262 to 622,998. One on which 98% left went from 781,503 to 1,068,547.
The format has changed. Earlier patches are still read, and still admit a stranger to a row that they changed. An earlier build would misread the new ones.
