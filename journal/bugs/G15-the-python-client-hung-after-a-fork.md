# G15. The Python client hung for ever in a forked worker

Found by an independent tester of the clients and connectors.

**How it showed.** Once a process had made one call, every call in a child that it forked hung past any deadline, even with a new `Client`. That is how `multiprocessing` starts its workers on Linux up to Python 3.13.

**Cause.** pyqwest runs requests and their timeouts on threads that it starts once for the whole process, at the first request. A fork has none of them, and pyqwest cannot be made to start others.

**Fix.** The client notes which process made the first call. In a fork of that process it raises `RuntimeError` at once, and says how to start workers instead. It is not `Unavailable`, which a caller would take for an outage and try again.
A client that is made before the fork, and first used after it, works.

**Test.** `test_a_fork_works_before_the_first_call_and_is_told_why_it_cannot_afterwards`, in the Python client's tests.

**Cost.** None. A parent that has used pyqwest for something else cannot be told from one that has not.
