# nginx held inference calls for 15 s at a paused gateway (C6)

**Found by** a tester (a model) of the clients.

**How it showed.** With one gateway paused, `/v2` calls took up to 15.03 s, and `/v1/score` at most 0.07 s.

**Cause.** Only `/v1/score` had short timeouts.

**Fix.** An inference call gets 1 s at each of up to three gateways, and moves on after a 429 too. Only then does it get the long timeout.

**Test.** `an_inference_call_does_not_wait_out_a_silent_gateway`.

**Cost.** A call that takes over 1 s at every gateway is decided up to four times.
