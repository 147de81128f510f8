# V29. A liar could date a draw, and so have it made again

**How it showed.** Found by a developer while reading the fix of [V22](V22-one-clock-spent-a-draw.md). A draw was stamped with the second highest of the members' clocks. If only two members had been heard, as for a first export,
that was the lower of the two. A liar that gave the time as 0 then had the draw expire in the next run under `privacy.redraw_days`, which spent ε unasked.

**Cause.** The second highest cannot be raised by one liar, but among two it can be lowered.

**Fix.** The stamp is the leader's own time, held between the two latest of the members' clocks. One of those two is honest, so a liar cannot move the stamp outside the honest clocks, and nor can the leader's clock alone.

**Test.** `hearsay::tests::one_liar_can_neither_move_the_time_nor_hide_a_run` in `coordinator`.

**Cost.** There is none.
