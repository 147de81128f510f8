# nginx passed on batches that a cut-off gateway refused (C4)

**Found by** a tester (a model) of the clients.

**How it showed.** With one of two gateways cut off, half of all batches came back as 200 with every row refused.

**Cause.** A batch always gets 200, and nginx goes by the status alone.

**Fix.** Programs rely on that 200, so it stays. nginx sends `Tribunal-Fail-Over`, and a gateway then gives 503 if it scores nobody, unless the reason is its queue, the token's quota or unknown customers. If no gateway does better, nginx sends the batch once more without the header. `/v2` gets the same.

**Test.** `a_batch_that_one_gateway_refuses_whole_goes_to_another_and_never_loses_its_status`.

**Cost.** A batch that every gateway refuses is sent four times, and refusals that name a version are logged as often. For a batch or a `/v2` call, nginx's own words replace a gateway's for 413 and 429.

**A regression.** A tester (a model) of the clients found that such a batch got 503, and lost its rows, if the last gateway that nginx tried was silent. A timeout now leads to the last try too, and the same test checks that. If every gateway is silent, a batch waits twice as long for its 503.
