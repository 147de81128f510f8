# TM2. A night that halts on the bank's file leaves no reading of a member's table

**Open.** A tester, a model, found it while checking the fix for X15. 7.0.0 has it too.

**Trigger.** Monday's run halts on the bank's own file, such as an empty one. On Tuesday payroll sends 200 rows, its export fails and leaves Monday's file, and its script states Tuesday's position. `refresh` passes with no warning, and 151 of the 200 answers go back, 14 from decline to approve.

**Cause.** The coordinator halts before payroll's trainer reaches `tables::find`, so nothing remembers Monday's bytes, and on Tuesday they count as new.

**What we would do.** Let a trainer that was asked to prepare finish the table's digest and remember it as a halted reading, even if the run has ended. That still leaves a night with no run at all, which only the owner's script can guard.

**Test.** None yet. It needs real processes: X15's test, with the bank's file as the broken one.
