# H4 and H5. A hung folder store took every thread

**Found by** a tester (a model) of the serving core.

**How it showed.** With the bank's store hung, each mirror gained a thread a second until it had all 512, and then converted nothing on its own sound disk, so scoring stopped. An open console did the same to its gateway.

**Cause.** A caller that gave up on a folder left its blocking thread behind, and the whole process shares those.

**Fix.** Each folder has 128 permits, however often the process opens it. The thread holds the permit, so further calls wait without one.

**Test.** `a_folder_that_hangs_leaves_threads_for_other_work`.

**Cost.** At most 128 calls to one folder run at once. If that many hang on one part of a store, the rest of that store waits too.
