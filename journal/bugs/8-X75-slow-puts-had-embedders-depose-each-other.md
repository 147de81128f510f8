# X75. With slow puts, two embedders deposed each other

**Found by** a tester, a model, in 7.0.0. It is O25 on one machine.

**Trigger.** Every put took 3 s, and listings were prompt. Half of the submissions timed out.

**Cause.** A forwarded request took over once the writer's commit was ten times as slow as a listing of its own. Nothing remembered that the last takeover had not helped.

**Fix.** [One task owns the role](../the-writers-role.md). Before it deposes a writer that has stalled, it times a put of its own, and then probes again. Its patience doubles with each such takeover, until the trouble ends.

**Cost.** A put and a delete of `probe-*` in the member's store, only while the writer has stalled.

**Test.** `intake::stalls::slow_puts_leave_the_role_where_it_is`, and the schedules in `commit/tests/role`.
