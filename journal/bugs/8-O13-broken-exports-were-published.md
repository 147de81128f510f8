# O13. Broken exports were published that 6.0.0 had halted (partly open)

**Found** by the bench of broken data, as 7.0.0 was released: shuffles of 70%, and columns out of order.

**Cause.** One weak column could vouch for a whole table by chance, small tables had to fall too far, and no column was judged alone.

**Fix**, with its options, measurements and cost: [the four tests](../four-tests-of-broken-data.md#mending-what-got-worse). Of the shuffles of 70%, one still passes that 6.0.0 halted. It is a year's first month, which is like an honest restless one, and 6.0.0 halted that year's honest month too.

**Test.** `checks::a_large_shuffle_halts_beside_many_weak_columns_and_in_a_small_restless_table` and `one_column_that_has_left_its_customers_halts_if_it_was_steady_or_the_steadiest`.

**Still open**, each with a test that is expected to fail. Neither has had an attempt.

- A shuffle of a fifth passes where every amount moves each night: 73 of 77. Its resemblances are those of a night on which a fifth of the customers honestly change, so only a search for the rows can tell, and ours needs them nearly unchanged. A distance that allows for each column's usual drift might do. `checks::a_shuffle_of_a_fifth_halts_though_every_amount_moves_each_night`.
- IDs that change their form in under a third of a file pass for churn. The search could also seek the rows of those who have gone, but would then halt the run in which a member mends its IDs. `movement::rows_that_turn_up_under_new_ids_stop_a_run`.
