# B40. A run that 4.0.0 had begun said falsely that the store had lost its labels

**Found by** a tester (a model) of the upgrade.

**How it showed.** The nodes were upgraded in mid-training, against the manual's first step. The run halted, and said that the bank's store had lost the labels and that its file had changed.

**Cause.** Release 4.0.0 kept the roster beside the labels, where later ones do not look. Reading the file again gave other digests, and that had only one message.

**Fix.** If the run's roster lies beside its labels, the halt says that an earlier release began the run. It still halts, and the served version stays.

**Test.** `a_run_that_release_4_began_halts_without_blaming_the_store`. It imitates that layout, and runs no program of 4.0.0's.

**Cost.** One listing before such a halt.
