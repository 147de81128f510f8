# T17. A sound table was refused in one order of its rows

**Found by** a tester (a model) of members' files.

**How it showed.** A `refresh` halted because the first 16,384 rows did not show the order of dates. Reversed, the file was published.

**Cause.** Each batch was judged by itself and those before it.

**Fix.** A cell with two meanings makes its reader look ahead in that column, until a row settles it. Updates and application fields do the same.

**Test.** `meanings::a_cell_in_a_later_batch_shows_how_the_earlier_ones_are_written`, in `data`, was seen to fail without the fix.

**Cost.** Up to one more pass over the file for each such column, also before a refusal.
