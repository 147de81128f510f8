# G7. A flood of requests for `/metrics` stalled a node

Found by the review of 1.0.0.

**How it showed.** After five seconds of such requests a gateway applied no update and shipped no decision for about a minute (`metrics_flood_stalls_a_node.py`).

**Cause.** Each request queued a job in the pool that does all of a node's reading and writing, and the job outlived its caller.

**Fix.** A request first waits for the node's one permit, and the job holds that until it ends. A caller that hangs up while it waits leaves nothing behind.

**Test.** `node::tests::callers_that_hang_up_leave_no_work_on_metrics_behind`, in `cluster`.

**What failed.** Nothing else was tried.

**Attacked.** An independent review sent 10,000 requests for metrics on 40 connections that it kept open and never read. Two seconds later the gateway had 16 threads, and scored at once.

**Cost.** None. The jobs already ran one at a time, under the registry's lock.
