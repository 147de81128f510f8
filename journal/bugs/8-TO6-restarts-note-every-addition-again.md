# TO6. Restarts and rollbacks used up the notes of additions

**Found** by a tester, a model, in 7.0.0. With 3 million added customers, payroll restarted its embedder before each of two rollbacks. Its notes reached their limit of 16,384, it stayed missing for 21% of those customers, and its updates stopped.

**Cause.** A new process counted the notes that existed, and did not read whom they had. So it noted every addition again. Two rollbacks that went to different embedders would have done the same.

**Fix.** A process reads the earlier notes if they are few, if it is about to note 512 customers or more, or if they seem to leave no room. So a single addition after a restart does not wait for thousands of reads. The limit now goes by distinct customers, which also frees a store that 7.0.0 has filled.

**Tests.** Both of `strangers::tests::restarts`, in `member`. On real processes, three restarts and rollbacks with 3 million additions left the notes at 5,860, and nobody was named. Each restart held payroll's rows up for 6 to 10 s. The rollbacks took 73, 111 and 145 s, on a machine with five times more work than cores.

**Cost.** A version that catches up after a restart reads one note for each 512 additions, where it used to write one.
