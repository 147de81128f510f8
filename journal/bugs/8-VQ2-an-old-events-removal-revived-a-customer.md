# VQ2. An old event's removal from a log turned the inner order off (open in part)

**Found** by a tester, a model. 7.0.0 has it too. A warehouse had appended a deletion and then a late update, and had cleared out an old event. All 100 deleted customers were served.

**Cause.** The inner tool's order counted only if the warehouse had inserted every one of the customer's rows.

**Fix.** If an insertion would count, it is also read together with the insertions that hold a deletion, and those that follow all the warehouse's other changes. The file is refused unless the readings agree.

**Cost.** Those refusals, which `feed.order` ends.

**Still open.** An update, then an old event's removal, then an older update that was appended late, each in its own commit: the older update is served. A table that was reloaded, and keeps another tool's stamps as cells, gives the same marks. Name the inner tool's column under `feed.order`.

**Test.** `feed_order::an_old_events_removal_from_a_log_revives_nobody`. `feed_order::a_late_update_is_not_served_when_an_old_event_was_removed_just_before_it` is expected to fail.
