# T8. The pipe through a grader lost the description

**Found by** a tester (a model) of members' files.

**How it showed.** A grader was fitted through a TOML file with a decimal comma. It graded 300 unchanged rows otherwise when they came as a plain file.

**Cause.** A grader kept nothing of the description.

**Fix.** It keeps the table's `Shape`, and reads a file or standard input as an embedder reads an update. A TOML file still says for itself how to read it.

**Test.** `routes::a_row_gets_the_same_bins_by_any_route_and_under_any_version_or_is_refused`, in `grade`, and `tables::a_pipe_through_a_grader_passes_on_a_feed_and_fails_if_the_grader_does`. Both were seen to fail without the fix.

**Cost.** One more field in a grader. One from an earlier release has none, and reads plain files as before. A file of up to 256 MB is held in memory.
