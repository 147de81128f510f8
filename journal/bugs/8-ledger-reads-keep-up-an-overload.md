# Reads of the ledger kept up their own overload

**Found** by a developer, a model, who looked for [X71](8-X71-races-kept-up-an-overload.md)'s mistake in the other retries. 7.0.0 has it.

**How it showed.** One etcd stood behind three addresses with one queue, which took half as many calls again as the nodes made when calm. The nodes filled it, and it stayed full.

| | calm | with that queue | 10 to 35 s after a stall of 2 s |
|---|---|---|---|
| 7.0.0: calls a second, and their median wait | 133 | 197, 387 ms | 200, 379 to 414 ms |
| now | 132 | 139, 22 ms | 136 to 144, 13 to 19 ms |

**Cause.** A read that had waited 20 ms was put to the next server, and then to the next. So a slow ledger got three times the reads.

**Fix.** A read is overdue after 20 ms, or twice as long as the last answer took if that is more. One read in eight still tries a second server after 20 ms, or a node could stay with the only slow one. A budget like the store's would always be empty on a distant ledger, where a frozen server would then cost a whole second.

**Tests.** `ledger::tests::a_ledger_that_has_stalled_is_not_kept_overloaded_by_reads_that_go_to_every_server`, and the two before it.

**Cost.** On a ledger that is 30 ms away, a frozen server delays a read by 60 ms, and not 20. Just after an answer that took over half a second, it can delay one by the whole timeout of 1 s.

## The other retries

Under 2,000 applications a second, each of these was paused for 6 s, on 7.0.0.

| paused | who retries | afterwards |
|---|---|---|
| both gateways | the client, with 82 hedges in 48,000 calls | Every answer was full again within 2 s. |
| both mirrors | gateways, and the client, with 1,430 retries | The same. |
| both coordinators, in a training | trainers | The next step was committed after 1.2 s. |
| the embedded ledger | every bank node | No answer was late. |

These pauses had no queue whose waits rise with the load, so they show less than the ledger's test does. By reading, the client has a budget for retries and hedges, and a gateway has one call to each mirror.
