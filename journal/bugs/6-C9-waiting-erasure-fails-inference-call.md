# One waiting erasure failed a whole inference call (C9)

**Found by** a tester (a model) of the clients.

**How it showed.** With one erasure overdue, `/v1` scored 99 of 100 customers, and `/v2` gave 503 for all.

**Cause.** That refusal names no version, and any row without one failed the call.

**Fix.** It is a `refused` row, with the revision 0, if another row has a version. An unknown customer while the bank is missing or behind still fails the call, as the documents say, since that is not "too few members".

**Test.** `a_waiting_erasure_refuses_only_its_own_row_of_an_inference_call`.

**Cost.** Such a row stands under the reply's `model_version`, and is not in the decision log, as over `/v1`.
