# G4. Strangers on HTTP/2 starved honest clients

Found by the review of 1.0.0.

**How it showed.** A process with no token sent 250 requests on each new connection, and hung up. A lender at the same gateway was mostly late, and the gateway grew by over a gigabyte (`strangers_starve_honest_clients.py`).

**Cause.** The strangers' quota only held replies back, after the work was done, and that does not slow a client that never waits for them.

**Fix.** A connection that has shown no valid token is closed once it has more than 16 requests under way, and none of its other requests is begun. They are counted after the token has been looked at, so a lender may still open with 256, and a made-up token gains nothing.
Until a connection has shown a token it is also read 256 bytes at a time, and the handlers have their turn after each such sip (`cluster/src/net/sips.rs`). So a stranger is dismissed while most of its requests are still unread.

**Test.** `edge::strangers::only_a_connection_with_a_token_may_have_many_requests_under_way`, and `strangers::most_of_a_strangers_burst_of_requests_is_never_read` in `cluster`.

**What failed.** The limit of 16 alone left the lender 20 to 25% on time, on a busy machine. HTTP/2 had by then decoded all 250 requests, and started a task for each. With the sips the lender was 100% on time in all three rounds, though the machine was less busy.

**Attacked.** An independent review broke it. A stranger that reset each stream as it opened it never had 16 under way, and the sips kept HTTP/2's own limit on such resets from ever being reached. The lender was 31% on time, where it had been 100% before the sips.
A stranger's request now counts until it is answered, so one that is cancelled counts for good, and the lender was 100% on time again (`strangers::a_stranger_gains_nothing_by_cancelling_each_request`, in `cluster`).
Floods of 16 requests a connection, of one, and of unknown frames left the lender 100% on time, apart from one round at 57% that came straight after the flood of resets, before this was mended. The console has 14 files, and was not opened in a browser.

The flood still cost processor time. The case held on a quiet machine, but failed both times that it ran on a saturated one, where the lender's worst rounds were 57% and 84% on time. A thread that works for a flood uses up its share of the processor,
and its honest clients wait with it. So an address that ends more than 50 connections a second without a token, and has never shown one, now gets a thread of its own (`cluster/src/net/hosts.rs`).
The test is `strangers::a_flood_of_connections_is_moved_off_the_threads_that_serve_other_addresses`, in `cluster`.

**What remains.** A flood that comes through the same proxy as honest clients is not set aside, since their address has shown a token.

**Cost.** An address that floods may find its connections closed. A client that opens a connection with many requests and a wrong token may see it closed, where it got 401 for each. A connection's first request, and every request for metrics, takes one read for each 256 bytes of its head.
