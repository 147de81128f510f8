# M2. A member that answered calls without reading them exhausted every gateway

Found by the review of 1.0.0.

**How it showed.** An embedder answered each ping at once, but its HTTP/2 settings left no room to send one. Every gateway kept each request, and its connection, for good.
The member stayed present and breached no quota (`a_member_that_never_reads_its_pings_fills_every_gateway.py`).

**Cause.** hyper's tasks keep a request's unsent body, and the connection under it, after the call has been answered and every handle has been dropped.

**Fix.** `cluster::net::Channel` gives tonic an executor of its own, whose tasks all end when the last clone, call and reply of the channel is dropped. That closes its sockets.
Each request also takes one of 64 permits, and one more for each 2 MiB, which its bytes hold until they have been written to the socket. With none left, the member is named
for `unread_calls`, and the call waits. Its caller's own timeout then gives the channel up.

Two relatives turned up beside it.

- A server can send `GOAWAY` with each unread call, and so keep a connection for each. A channel now keeps four at most, and then names the member for `connections`.
- A caller can do the same to a server's replies. The permit for a call in flight was held by the reply's body, which HTTP/2 drops once the data is queued. The data now holds it.

**Tests.** In `cluster`, `hostile::a_dropped_channel_closes_though_its_requests_were_never_read`, `a_member_that_answers_without_reading_is_named_and_sent_no_more`,
`large_requests_that_are_never_read_count_by_their_size`, `a_member_cannot_keep_a_connection_open_for_each_call` and `a_reply_that_is_never_read_stays_a_call_in_flight`.

**Attacked.** An independent review paused honest members for up to 20 s and the coordinators for up to 9 s, and restarted a member eight times, during a run. Nobody was named. Floods of empty
frames and of endless messages left no lasting growth. But interim heads (status 103) did harm, since no window holds them back and one byte can stand for a header. From four addresses they took
each coordinator to over 650 MB within 20 s. `net/heads.rs` now hangs up on a member that sends more heads than it was sent calls, which
`hostile::a_member_that_sends_interim_heads_is_hung_up_on` shows. It reads nine bytes of each frame, and allows a call to be overtaken by 1,024 others.

**Found later.** With 256 permits the case once saw a gateway gain 14 MB, against its limit of 12. Runs of 100 s showed no leak, but each channel that was given up had held 256 requests, and the allocator keeps freed
memory for 30 s. So there are now 64 permits.

**Attacked again.** A later review got past `net/heads.rs` with malformed heads for calls that were never made. That is [M21](M21-a-malformed-head-bought-interim-heads.md).

**Cost.** A few allocations for each call. `unread_calls` is a new value of `resource` in the metrics and in the heartbeats' breaches.
