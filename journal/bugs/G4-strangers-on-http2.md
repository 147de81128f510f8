# G4: strangers on HTTP/2 starved honest clients

**How it showed.** A process with no token sent 250 requests on each new connection, and hung up. A lender at the same gateway was mostly late, and the gateway grew by over a gigabyte (`strangers_starve_honest_clients.py`).

**Cause.** The strangers' quota only held replies back, after the work was done, and that does not slow a client that never waits for them.

**Fix.** A connection that has shown no valid token is closed once it has more than 16 requests under way, and none of its other requests is begun. They are counted after the token has been looked at, so a lender may still open with 256, and a made-up token gains nothing.

**Test.** `edge::strangers::only_a_connection_with_a_token_may_have_many_requests_under_way`.

**What failed.** Nothing else was tried.

**Cost.** A client that opens a connection with many requests and a wrong token may see it closed, where it got 401 for each.
