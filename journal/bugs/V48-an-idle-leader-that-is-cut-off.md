# V48. Between runs, a leader that is cut off from a member is not replaced

Found by an independent tester. **It is open, and no fix has been tried.**

**How it showed.** Only the leading coordinator's packets to payroll were dropped. Payroll's update was not served 70 s later, and its customer was `degraded`, although the standby could reach payroll. An order for a refresh brought the takeover. No answer was wrong.

**Cause.** Coordinators compare what they can reach only while a run is paused (`reach.rs`), and they ask only trainers.

**The fix to try.** Compare also while a member's embedders do not answer the leader, or it cannot write the updates. One member must not be able to unseat leaders again and again that way.

**Test.** `v48_an_idle_leader_that_is_cut_off_stays`, in `known_issues`, is expected to fail.
