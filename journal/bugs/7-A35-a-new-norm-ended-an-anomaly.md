# A35. A new norm ended an update's `anomaly`

**Trigger.** A member sends a row whose towers contradict each other, and then seals so many such rows that they are its norm.

**Cause.** Each seal was judged by its own boundary.

**Fix.** The alert names the boundary that it broke, which the checkpoint keeps. Only a newer row within that one ends it.

**Cost.** After new towers nothing can be held to that boundary, so a corrected row keeps its alert until it is old or cleared.

**Test.** `an_anomaly_for_contradicting_towers_outlasts_a_new_norm_although_its_view_is_not_safe`, which was expected to fail, and the planted flaw `NewNormCounts`.
