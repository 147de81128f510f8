# One waiting erasure failed a whole inference call (C9)

**Found by** a tester (a model) of the clients.

**How it showed.** With one erasure overdue, `/v1` scored 99 of 100 customers, and `/v2` gave 503 for all.

**Cause.** That refusal names no version, and any row without one failed the call.

**Fix.** The refusal names its version and revision, and is logged, over `/v1` too. So it is a `refused` row like any other. An unknown customer while the bank is missing or behind still fails the call, as the documents say, since that is not "too few members".

**Test.** `a_waiting_erasure_refuses_only_its_own_row_of_an_inference_call`.

**What failed.** Our first fix let the refusal stand under the reply's `model_version` with the revision 0, and left it out of the log. The witness (seed 640101) found nine such rows, which broke two promises: one revision in a call, and a record of each answer that names a version. The test now fails on that too.

**Cost.** The refusal waits for two disks. `check` cannot see an erasure that waits, so it accepts such a refusal for any customer on the roster.
