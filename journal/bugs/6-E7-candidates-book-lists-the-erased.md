# E7. A candidate's book listed erased customers

**Found by.** A tester (a model) of updates.

**How it showed.** Ten customers who were new in a candidate's table were erased while it waited. `score --all --version candidate` listed all ten.

**Cause.** The book learned of erasures from the served version's changes, and that version did not know them. An older version's `contributions` likewise kept the row of someone who had been erased and added again.

**Fix.** Both compare the life in which they have a customer with the bank's register of erasures.

**Test.** `intake::candidates::a_candidates_book_lacks_those_erased_since_it_was_made_and_no_others`, seen to fail without the fix, and `an_older_versions_contributions_have_nothing_from_before_an_erasure`.

**Cost.** Those commands also read the index of the bank's log. A candidate still has no updates, so its book lists a customer on its roster whom the bank has since withdrawn.
