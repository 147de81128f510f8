# X83. The only gateway that can answer is dismissed

**Found** by a tester, a model, in 7.0.0. One gateway had lost the ledger, and the other two members. About 2 s after one changed row, neither answered. 6.0.0 went on scoring.

**Cause.** `Gateways::dismiss_one` takes `Service::Serving` to mean that the other gateway can take the clients. A gateway says that whoever it lacks.

**Open.** No fix has been tried.

**Test**, which is expected to fail: `serving::open_bugs::the_only_gateway_that_can_answer_is_not_dismissed`.
