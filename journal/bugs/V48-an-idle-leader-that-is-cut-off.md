# V48. Between runs, a leader that was cut off from a member was not replaced

Found by an independent tester.

**How it showed.** Only the leading coordinator's packets to payroll were dropped. Payroll's update was not served 70 s later, and its customer was `degraded`, although the standby could reach payroll. An order for a refresh brought the takeover. No answer was wrong.

**Cause.** Coordinators compared what they could reach only while a run was paused (`reach.rs`), and they asked only trainers.

**Fix.** The leader's pulse says when a member's embedders have failed it for 3 s, or it has waited that long to read or write the entries in the bank's store. Coordinators then compare too, and they also count the members whose embedders answer.
The rules against a member that snubs whoever leads are those of a pause: the standby's wait doubles each time, up to five minutes, and a rollback spares one member.

**Tests.** `between_runs_a_standby_takes_over_from_a_leader_that_alone_cannot_reach_a_members_embedders`, in `training/hostages.rs`, and `between_runs_an_update_is_served_although_the_leaders_packets_to_its_member_are_lost` beside it. No test cuts only the leader off from the store between runs.

**Cost.** While a member's embedders are all down, each coordinator calls every trainer and embedder up to twice a second. A dishonest member can now bring about takeovers through its embedders, and between runs, at the same falling rate as through its trainers.

**A regression, since fixed.** An independent tester found that trainers were compared first even between runs. By refusing the leader's packets, one member could so hand the lead to a standby that could not reach an honest member's embedders, whose updates then stopped.
Trainers now count only during a run or a pause. The test is `between_runs_a_member_cannot_hand_the_lead_to_a_standby_by_refusing_the_leaders_calls_to_its_trainers`, in `coordinator/src/reach.rs`.

**Only `overlay/` was read-only.** The leader said that it was stalled, but its probe went to the top of the store, so no standby reached more. The probe now also writes among the entries. The test is `a_leader_that_may_write_everything_but_the_updates_gives_way`.
