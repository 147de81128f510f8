# TE2. Local midnights make sound periods overlap

**Found** by a tester, a model, before 8.0.0 was released. A history was refused if one customer had a change at local midnight, and another in the evening before. With stamps to the second, any large history west of Greenwich has such a pair.

**Cause.** X31's fix reads a midnight on its own clock and its neighbours in UTC, so they change places.

**Options.** Reading every stamp on its own clock breaks the promise of UTC, and reorders the hour in which summer time ends. A row's key has no room for both readings. Deciding by the whole column needs another pass over it.

**Fix.** The displaced periods begin and end within hours of the moved midnight, so none holds at any month's start. `with_ends` passes over a period that lies in the first 14 hours of a longer one which begins on a day's start.

**Cost.** A true overlap of that shape is no longer refused. It changes no loan's row.

**Test.** `dated::periods_that_meet_at_a_local_midnight_and_just_before_do_not_overlap`.
