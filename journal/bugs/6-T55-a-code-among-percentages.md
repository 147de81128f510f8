# T55. The code `-99.9` was refused among percentages

**Found by** a tester (a model) of the fixes.

**How it showed.** A sound table halted its run.

**Cause.** Only whole numbers could be codes.

**Fix.** So can a number of nines alone that is beyond 99 in size, and outside 0 to 100. `-0.99` and `99.9` may be shares, and are still refused.

**Test.** `a_few_bare_numbers_do_not_let_fractions_pass_for_percentages`, in `data`, has the new codes. It was seen to fail without the fix.

**Cost.** None.
