# M1 and M10. One reply header panicked its caller

Found by the review of 1.0.0.

**How it showed.** A member failed a call with `grpc-status-details-bin: !!!`. From a trainer, that ended both coordinators
(`one_reply_header_from_a_trainer_kills_the_coordinators.py`). From an embedder, it ended the leader's task for updates while the pulse went on, so
updates and erasures hung (`one_reply_header_from_an_embedder_stops_updates_and_scoring.py`). The bank could do the same to any member, in its reply to `Enlist` (M10).

**Cause.** tonic calls `expect` on the base64 in that header. Nothing awaited the leader's two tasks, and nothing replaced a gateway's dead ping task.

**Fix.** Every gRPC client now goes through `cluster::net::Channel`, which removes the header from a reply's head and from its trailers. tonic reads it nowhere else, and never in a request.
Then every long-lived task that nothing awaited got one of three fates.

| task | if it panics |
|---|---|
| the leader's pulse, and its task for updates | The leader is deposed. |
| a gateway's pings to one embedder, and its loading and following of one version | The task is started again. These read what members send, so they must not end the process. |
| an embedder's following of its log, loading ahead, recall of the chain and group commit; a gateway's shipping of decisions; the registry's writers; every node's metrics and renewal of certificates | The process ends, through `cluster::vital`, as it does for a panic in the main task. |

The other spawned tasks are awaited, or are tidying that a later one repeats.

We also read tonic's decoder, client and reconnection, and hyper's HTTP/2 client, for other panics that a peer can reach, and found none. The leaks that we found are under M2 and M4.

**Tests.** `hostile::details_that_are_not_base64_fail_the_call_and_panic_nobody` and `tasks::a_panic_in_a_vital_task_ends_the_process` in `cluster`, and
`election::tests::a_duty_that_panics_deposes_the_leader`. The gateway's two restarts have no test, since no known input makes those tasks panic.

**Attacked.** An independent review ran a member's embedders and trainers as servers that answered some 4,000 calls with random frames, settings, headers and extreme values. It also made about 13,000
such calls to the coordinators and to an embedder, and enlisted malformed addresses. Nothing panicked or exited. With the fix disabled, the same servers found this panic. It read the
tasks under `cluster::vital` for a panic that a member can reach, and saw none. The gateway's two restarts, and the elections that a duty would cause by panicking every time, were only read.

**Cost.** A few allocations for each call. A node whose background task panics now exits, where it used to run on without it.
