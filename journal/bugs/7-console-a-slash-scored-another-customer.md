# The console scored another customer, and hid outages

| trigger | cause | fix |
|---|---|---|
| A `/` in an application ID overwrote the customer's ID, so another person was scored and logged. | The shortcut `/` also acted inside boxes. | It acts only outside them. |
| An answer did not name its customer, and stayed beside a new ID, as did the application ID and the terms. | Nothing listened for edits. | The answer names the customer that the gateway names. Any edit withdraws it, also while it is on its way. A new ID empties what went with the last. |
| `#customer=+44…` looked up " 44…". | The fragment was read as a query. | A plus stays a plus. |
| With the bank's embedders away it said "degraded", while every application was refused. | The page guessed its verdict from a count of absent members. | [One source](../operation.md#one-verdict) for the page and `status`. |
| A node that was stopped cleanly vanished, under a green banner. | Taking leave removes a node from the directory. | Coordinators note it under `stopped/` in the ledger, until it is back or forgotten. |
| Beside a full etcd, every gateway and coordinator read as down. | The ledger took no heartbeats. | They are unknown while it lacks the console's own gateway's too. |
| The share referred was not shown. | Heartbeats carried statuses, and no actions. | They carry referrals by cause. |
| A waiting candidate read as a pause, and had no row. One that was set aside read as rejected. Rollbacks were not marked. | The page knew only the index of reports, and took "no version" for "rejected". | It also reads the waiting run's report, and each report's job. |

**Cost.** One more read and write of the ledger when a list of nodes changes, and one branch and one count for each answer.

**Tests.** `console/look_up.rs` and `console/states.rs`, in a real browser.
