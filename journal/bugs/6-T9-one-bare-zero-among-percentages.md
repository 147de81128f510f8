# T9. One bare `0` turned off the guard on percentages

**Found by** a tester (a model) of members' files.

**How it showed.** One of 6,000 cells was `0`, and an update's 0.85 was then served as 0.85%.

**Cause.** The guard was set only if every sampled cell had the sign, and a table could break it in one cell of a thousand.

**Fix.** Most of the cells decide, zeros aside. Every other cell is refused, in a table too, but for up to eight whole codes outside 0 to 100 that the table had.

**Test.** `meanings::a_few_bare_numbers_do_not_let_fractions_pass_for_percentages`, in `data`, was seen to fail without the fix.

**Cost.** A table that mixes `85%` and `0.85` halts a run. Bins that an earlier release fitted to a mixture have no guard until the next `train`.
