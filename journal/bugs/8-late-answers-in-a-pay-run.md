# Late answers in a pay run

**Found by** a model, in [a pay run of ten minutes](../catching-up.md#the-pay-run) on one machine: 683 of 3 million answers were late. We suspected the saving of payroll's index.

**How it showed again.** We ran `bench/backlog.sh pay-run` twice, with 14 million customers for 230 s, and traced the disk and the kernel's write-back. Of 1.15 million answers, 4,132 and 2,700 were late or shed. All but 248 fell in three spells of a second or two, in each of which the kernel wrote out 1 to 2.3 GB, and a bare sync took up to 130 ms. The index was saved in objects of up to 190 MB, and no answer was late then.

**Cause.** In the second run we matched the files. Those that we could name were the rosters of the members' eight embedders, and the coordinators' versions. The rest, about half, were probably other programs'. Those nodes wrote their files unpaced, since working files are often gone before the system writes them. But these stay for a day, so the system writes them all at once, when they are old enough or somebody syncs the disk. On one machine, the decision log waits behind that. On its own machine, an embedder's journal does.
The first run's record is gone, so we cannot prove that it was the same. It had three times as much in such files, on a machine that writes them out after ten minutes, and payroll's longest waits were for an acknowledgement, which needs its journal.

**Fix.** Every embedder and coordinator paces the files of a version, as the mirrors did.

**Cost.** They load a version no faster than their disk takes it, one piece at a time.

**Test.** None asserts it, since it shows only as time on a real disk. After a first night of 6 million customers, the nodes' 1,354 MB of mapped files had 1,172 MB yet to be written before the fix, and none after it.

**What is left.** Any other program can do the same to a disk that it shares with the log. A third run, with the fix, lost 5,450 of 500,000 answers in one such spell of 2.3 GB. None of that was the cluster's, and the largest files were compilers' output. The first run shared its machine with another benchmark too. `log_dir` gives the log a device of its own.
