# TO4. `doctor --config` passed a `log_dir` with which the node could not start

**Found** by a tester (a model) in 7.0.0.

**Cause.** `doctor` repeats a node's checks at its start, and lacked these two.

**Fix.** It makes the node's own check for decisions left in `data_dir`, and sees that `log_dir` can be made.

**Cost.** None.

**Test.** `a_log_dir_with_which_the_node_cannot_start_fails`.
