# A39. A leap that was made again could neither be cleared nor age

**Found by** a tester (a model) of the fix of [A34](6-A34-a-new-leap-took-an-old-age.md), which caused it. No release has it.

**How it showed.** Payroll took a sealed leap back by update and made it again, and its table never contained those updates. All ten alerts outlasted four clearings, and twice their lifetime.

**Cause.** Nodes read a history through `History::take_over`, which left out how many leaps its run had heard of, since the next run must not have that. So the watch lacked it too, and every switch took the old leap for a new one. The model's test gave the watch its history directly.

**Fix.** `take_over` copies all that a published history has, and names every field, so a new one does not compile until it is handled. A run drops the count itself, with `for_next_run`. No other field was left out.

**Test.** `intake::absences::a_clearing_ends_a_leap_that_was_made_again_before_it_was_examined_and_no_later_one`, seen to fail without the fix.

**Cost.** None.
