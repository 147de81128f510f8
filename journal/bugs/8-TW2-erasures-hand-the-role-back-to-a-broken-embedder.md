# TW2. Erasures hand the writer's role back to an embedder that cannot take calls

**Open.** A tester, a model, found it while checking the fix for X77. 7.0.0 has it too. Nothing is lost.

**Trigger.** At the embedder of payroll's that the coordinator asks, the table's TOML file is malformed or its folder hangs. The bank erases 4 customers a second for 30 s, while payroll sends 2 submissions a second to its healthy embedder. The store takes 60 ms for a put. The role changed hands up to 51 times, submissions waited up to 16 s, and up to 42 tries got 503. With no fault the longest wait was 2.9 s.

**Cause,** by reading. `store_erasures` (`updates/log/mod.rs`) takes the role by itself in each exchange. The healthy peer's calls are then forwarded to the broken embedder or deposed, and use up their six turns (`intake/forwarding.rs`).

**What we would do.** Hand the erasures to the present writer, as submissions are, and take the role only if that does not answer.

**Test.** None yet. It should count takeovers, with two embedders and a steady stream of erasures.
