# C60. Cancelled calls closed an HTTP/2 connection

**Found by** a tester (a model) of the clients, by reading. We then repeated it on real processes.

**How it showed.** A gateway was paused while a client cancelled 30 calls. When it woke, it closed that connection with `too_many_resets`, and the call that was still wanted failed.

**Cause.** The public listener kept `h2`'s default of 20 calls that are cancelled before they are begun. The listener between nodes did not.

**Fix.** Both allow four times as many as may be in flight, which is 1,024 at a gateway or an intake. A client with no token is still dismissed long before that.

**Test.** `a_client_with_a_token_keeps_its_connection_after_cancelling_every_call_in_flight`, seen to fail without the fix.

**Cost.** For a moment, a connection with a token can hold five times as many heads of requests. Beyond 1,024 it is still closed, since they need some bound.
