# X22. Erased customers' rows were copied into every later profile

**Found** by a tester (a model) in 7.0.0. Ten refreshes after an erasure, a member's store and its trainer's disk still had the erased customers' cells.

**Cause.** The check for drift keeps a sample of the table at the last training, and handed it on whole from run to run.

**Fix.** That sample keeps only the customers who are in today's too. Drift was only ever measured on those, so no finding changes. The rule needs no list of erasures, which the bank could otherwise use to thin a member's sample.

**Cost.** A customer who leaves the table and comes back no longer counts towards drift until the next training.

**Test.** `training::forgetting`, which searches every store and disk, and knows only the folder of the noisy labels by name.
