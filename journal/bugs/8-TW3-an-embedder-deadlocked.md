# TW3. An embedder deadlocked under large submissions

Seen once, while a test for X80 was being written. Both lines were in 7.0.0.

**Trigger.** The bank's embedder took submissions of 106,000 rows, and then answered nothing, for good.

**Cause.** A debugger showed three threads. `follow` held the index for reading and waited for `followed`. `seen_in_store` held `followed` and waited to read the index, behind a thread that waited to write it. Each of the first two took both locks in one tuple, and a guard lasts to the end of its statement.

**Fix.** Each lock has a statement of its own. A search for other tuples of locks found none that is also taken in the other order.

**Cost.** None.

**Test.** None. It needs three threads to meet within a few instructions, and it has not been made to repeat.
