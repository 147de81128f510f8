# D17. `review members` counted an answer once for each kind of alert

Found by the review of 1.0.0.

**How it showed.** 71% of answers had an alert on one member, and the page said 141% (`members_page_counts_an_alerted_answer_twice.py`).

**Cause.** The page added up three marks that one answer can all have.

**Fix.** Gateways count one more mark, `alerted`, for an answer in which any alert names the member, and the page shows that. For sheets that lack it, the page shows the largest of the three, which is never too high.

**Test.** `page::members::tests::an_answer_with_two_alerts_counts_once`, in `report`. The test of a replay in `defences.rs` also checks that gateways count the mark.

**What failed.** Nothing else was tried.

**Attacked.** An independent review read the fix and its tests, and found no fault. It ran nothing new. A total over sheets from both before and after the new mark may be too low, and is never too high.

**Cost.** The sheets and `tribunal_tally_total` have one more mark for each member.
