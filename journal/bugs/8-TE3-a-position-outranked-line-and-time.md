# TE3. A log's position outranked both the line and the time

**Found** by a tester, a model, before 8.0.0 was released. After MySQL's failover, or an incremental snapshot, the older row was served and a deletion was dropped.

**Cause.** X25's fix went by the first column of order that differed.

**Fix.** A position that makes a later line the older is held against the tool's first clock. If that sides with the lines, the submission is refused, with the line of TOML that settles it.

**Cost.** Such a feed needs that line. A failover whose lines are shuffled too can still go by the position, and Maxwell's events with no position go by their time.

**Test.** `feed_order::a_position_that_the_clock_and_the_lines_contradict_is_refused_until_the_clock_is_named`.

**An attempt to break it.** A tester, a model, gave the snapshot a time of 0, and the older row was served for 100 of 100 customers. Zero now counts as no time, so that feed is refused too.
