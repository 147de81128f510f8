# TW2. Erasures handed the writer's role back to an embedder that could not take calls

A tester, a model, found it while checking the fix for X77. 7.0.0 has it too. Nothing was lost.

**Trigger.** At the embedder of payroll's that the coordinator asks, the table's TOML file was malformed. The bank erased 4 customers a second, while payroll sent 2 submissions a second to its healthy embedder. The role changed hands up to 51 times in 30 s, submissions waited up to 16 s, and up to 42 tries got 503.

**Cause.** An embedder took the role to store the erasures of each exchange.

**Fix.** It hands them to the writer (`Writer.Erase`), and then reads the log. It takes the role only if they are still lacking: the writer has refused, been silent for 1 s, or taken 5 s.

**Cost.** One listing and one call for each exchange that brings erasures to an embedder which is not the writer. If that writer is frozen or cut off, they wait 1 s more, and 5 s if it only hangs.

**Test.** `intake::writers::erasures_leave_the_role_with_the_writer_whichever_embedder_the_bank_sends_them_to`.
