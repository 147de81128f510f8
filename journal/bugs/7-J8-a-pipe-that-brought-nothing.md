# J8. The manual's pipeline succeeded after its grader had failed to start

**Trigger.** `grade apply ... | tribunal update ... -`, with a usage error in the first command. It wrote nothing, and the pipeline exited 0 with the rows unsent.

**Cause.** `update` took no bytes at all for an empty submission, and a shell reports only the last command of a pipe.

**Fix.** `read_input`, which every command reads through, refuses standard input or a named pipe that ends with no bytes. So `grade apply --table -` also notices an export that never started. A header alone, an empty file and an empty body are still empty submissions.

**Cost.** A job that pipes nothing when it has no rows must send a header, or a blank line.

**Test.** `a_pipe_through_a_grader_passes_on_a_feed_and_fails_if_the_grader_does`.
