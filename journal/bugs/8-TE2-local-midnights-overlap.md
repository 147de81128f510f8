# TE2. Local midnights make sound periods overlap (open)

**Found** by a tester, a model, before 8.0.0 was released. A history is refused if one customer has a change at local midnight, and another within the zone's offset of it.

**Cause.** X31's fix reads a midnight on its own clock and its neighbours in UTC, so they change places.

**Why it is open.** A fix needs both readings of each stamp in the check and the join, and there was no time. The refusal gives no wrong answer, and the same instants pass in UTC.

**Test**, expected to fail: `dated::periods_that_meet_at_a_local_midnight_and_just_before_do_not_overlap`.
