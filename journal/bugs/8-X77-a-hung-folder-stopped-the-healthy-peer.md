# X77. One embedder's hung folder stopped erasures at its healthy peer

**Found by** a tester, a model, in 7.0.0.

**Trigger.** `intake.data` hung on the writer's machine. The peer forwarded to it for ever, and `status` said nothing.

**Cause.** A probe showed only how long the present commit had taken, and this call hung before its commit.

**Fix.** The writer reports how long its oldest call has been held up, wherever that is. After 5 s [a peer takes over](../the-writers-role.md), even one that has no calls. Calls at the hung embedder then move to that peer. Each embedder also reads its folder once a second, and tells the coordinators if that is slow, so `status` and `doctor` name it with the cause `intake`.

**Cost.** An embedder probes the writer twice a second, also when idle. `EnlistRequest` has one more field.

**Test.** `intake::stalls::a_writer_whose_folder_hangs_loses_the_role_and_is_named`, and the schedules in `commit/tests/role`.
