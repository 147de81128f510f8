# What the manual left out: updates, recovery, alerts, nights and the runbook

These rules still hold. They left the manual because a reader does nothing with them, or because an error explains them when they apply.

## Submissions

- A retry keeps its first attempt's position. An erasure whose first attempt was not stored gets a later position, and so also ends the rows that were sent in between.
- With no gateway in reach, a submission gets 503 and may still be applied. `update` also waits for as long as none of the bank's embedders can be reached, and up to 6 s for the members to answer for a new customer.
- One embedder at a time writes a member's log, and the others forward to it. Another takes over if the writer dies, is silent for 2 s, or is the only one to find the store slow for 5 s.
- A member whose store has lost an added customer's row stays missing for that customer, until it sends a row or the next version is made.
- Withdrawing an added customer takes room in a version, as adding one does.

## Which updates a table contains

`crates/updates/src/tables/mod.rs` has the rules, and `readings.rs` says when an earlier run's finding holds for the same bytes. A `train` also halts if its table has a column that a newer update lacks or wrote in another way, such as `85%` for 0.85. `--accept-data-change` then lets it count as null.

## Erasures and returns

`crates/updates/src/rule.rs` says when a row is good, ended or withheld. An ID is erased both as written and as `id_form` reads it, since a kept version may be older than that form. After a return, a member's table never brings back a row that the member had replaced or withdrawn. If the table has a row and states no position, the member is missing, because the erasure removed the update to compare it with.

## Takeovers and old stores

- A trainer that answers pings and makes no progress gives way after 2 minutes, or a quarter of the stage's deadline if that is less. It may only be slow, so that time doubles with each change. In a rollback a hung disk costs 2 s.
- With no standby, a run pauses for an unmounted store, and halts for an unmounted table. A worker whose store is unmounted leaves its tasks to its trainer.
- If every coordinator dies after a switch was decided, a gateway finishes the switch after about 6 s.
- A trainer whose store lacks the served version takes part only once its member's other nodes confirm the loss. Otherwise one node's missing mount would pass for a lost store.
- If the members remember more of a run than a restored ledger does, but no later version, deleting `chain/` is enough to resume scoring.

## Repairs

`crates/member/src/embedder/intake/repairs.rs` has the rules, and each refusal says what to do. A position beyond the loss that `status` names is accepted, since surviving nodes may not have heard of the last updates. If a journal returns after a repair, its rows override the files that had no position. If it has an erasure that the repair left out, rows that were sent without knowledge of that erasure are withheld.

After a new key, the coordinator signs again each erasure that the bank or two other members have. Once a version has been published under that key, the former key erases nobody, and `status` only counts what turns up.

## Alerts

`crates/model/src/alerts/leaps.rs` says how the threshold for a `replay` is set, and `judge.rs` says when an alert ends. The peak of a customer who leaves the bank's table is kept for `policy.alert_versions` versions. A lost alert history refers nobody more if an older history and the versions since are kept. Everyone is referred against a member if its lost updates cannot be sent again, because its next table already contains them.

## Nights and gates

- If a night's new towers fail, the next night refits the served model, and the count of nights starts again. After a change of members, each night trains until a version is published. A rollback and a wait for approval have no deadline.
- `max_auc_drop` needs 100 shared labelled held-out customers, or half of the candidate's.
- `max_changed_actions` counts a customer once for each token, judges a token alone from 30 applications, and divides by at least 30. It cannot be measured if fewer than 30 applications can be compared and 30 or more cannot. New towers cannot be tried on customers whom the bank has added since its table, so the gate also fails if those customers alone could take the share over the limit.

## Operations

- An idle consortium writes up to 28 KB a second to etcd.
- Gateways reckon with an embedder that vanished without a clean stop for two hours, since it may only be cut off.
- `restore` refuses a newest snapshot that has less than an earlier one, and lists the snapshots to restore in order.
- A node remembers its charter in `last-charter.json`, and a gateway its tokens' bursts in `allowances.json`, both in `data_dir`.
- In a change feed, a mark with `delet` or `remov` in its name holds a flag or a time. A small number among dates is refused, since it may count days, unless it is 0, ±1, ±9999 or one of the table's own codes.
