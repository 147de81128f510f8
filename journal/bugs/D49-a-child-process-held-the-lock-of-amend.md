# D49. An amendment that had ended could still hold its lock

Found by a developer, when `the_next_amendment_starts_the_nodes_that_the_last_one_left_stopped` failed once in the tests.

**How it showed.** An amendment was refused because another was at work, although that one had returned.

**Cause.** As in [L15](L15-a-child-process-held-a-segments-lock.md), the lock was let go by closing its file, and a child that another thread is starting shares every lock until it runs its program.

**Fix.** The file is unlocked when the amendment ends.

**Test.** `the_lock_ends_even_if_a_child_process_has_a_copy_of_its_descriptor`, in `local`.

**Cost.** None.
