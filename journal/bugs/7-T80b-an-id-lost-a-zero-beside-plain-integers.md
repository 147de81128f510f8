# T80b. `2.71` updated customer 271 if the table wrote plain integers

**Trigger.** The table has `2710`, and `id_form = { remove = "." }` for a feed that writes `2.710`. The feed goes through a float.

**Cause.** [T80's guard](6-T80-an-id-that-had-lost-a-zero.md) compared an ID's decimals with the table's, and passed everything if the table had none.

**Fix.** Beside such a table a point can only mark thousands, so the guard expects three decimals.

**Cost.** Bins from before release 6.0.0 do not say how their table wrote its IDs, and read as before.

**Test.** `an_id_that_has_lost_a_zero_is_refused_also_if_the_table_wrote_plain_integers`.
