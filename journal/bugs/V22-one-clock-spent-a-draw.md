# V22. One wrong clock spent a draw early

**How it showed.** Found by the review of 1.0.0. Under `privacy.redraw_days = 30`, a coordinator whose clock was 40 days ahead made a second draw at once. That was counted, but nobody had asked for it, and it cannot be taken back.

**Cause.** A draw's age came from the leader's wall clock alone.

**Fix.** Trainers give their time when they enlist. A draw has expired only when the second highest of the members' clocks and the leader's own both say so. It is stamped as [V29](V29-a-liar-dated-a-draw.md) describes.
One liar can therefore neither bring a draw about nor hold it off.

**Test.** `training::labels::a_draw_expires_by_the_members_clocks_and_not_by_the_coordinators_alone`.

**Cost.** `Enlist` has one more field. A leader that has heard from fewer than two members' trainers keeps the draw for that run.
