# L15. A finished segment could look unfinished while a child process started

Found by a developer, when `joining::a_joiner_may_stop_at_any_point` failed once in the tests.

**How it showed.** At a shutdown, a segment that had been closed was passed over as if it were still being written.

**Cause.** A writer holds a lock on its segment, and let it go by closing the file. Other tests start `cp`, and a child shares every lock until it runs its program.

**Fix.** A segment unlocks its file when it is dropped.

**Test.** `a_segment_is_finished_even_if_a_child_process_has_a_copy_of_its_descriptor`, in `decisions`.

**Cost.** None.
