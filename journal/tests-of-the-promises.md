# Which tests cover the promises that no record of clients can

The review of 1.0.0 recorded clients under faults, and checked that record against 52 of the 86 promises that it had listed. These are the other 34, with the tests that cover each.
A bare path is under `crates/tribunal/tests/processes`.

| promise | tests |
|---|---|
| The ledger refuses a deposed coordinator's writes. | `training/takeovers.rs`, `training/put_back.rs` |
| A failed run leaves the version served, and names who is to blame. | `bad_input.rs`, `training/liars.rs` |
| A run reads one version of each table. | `training/inputs.rs`, `training/stalls.rs` |
| Training outlasts an empty, old, corrupt or full store. | `training/disks.rs` |
| No damaged or forged bundle or entry is served. | `defences.rs`, `serving/stale.rs`, `serving/revisions.rs` |
| A member signs only for what it sealed. | `defences.rs` |
| Alerts change no risk, and a replay stays alerted. | `replays.rs`, `intake/memory.rs` |
| Application fields are checked, monotone and repeated. | `application_fields.rs` |
| Erased data leaves on time, and the log of updates is bounded. | `crates/updates/src/tests/thinning.rs`, `crates/member/src/archive/tests.rs` |
| A gateway that cannot log refuses. Overload and malformed requests are not logged. | `decision_log.rs`, `edge/overload.rs` |
| `explain` recomputes any decision. | `explanations/`, `decision_log.rs` |
| Receipts verify, and forged ones do not. | `receipts.rs`, `spliced_receipts.rs` |
| Reasons are for the row that was served. | `explanations/`, `intake/memory.rs` |
| A jump of the clock changes nothing. | `training/inputs.rs`, `training/nights.rs`, `serving/stale.rs` |
| The loss of one etcd or store server loses nothing. | `training/real_servers.rs`, `serving/outages.rs`, `crates/cluster/tests` |
| No member changes the charter alone. | `onboarding/signing.rs` |
| Scoring goes on through an amendment. | `onboarding/membership.rs`, `onboarding/rotation.rs` |
| Nodes, certificates and secrets can be replaced. | `serving/replicas.rs`, `onboarding/rotation.rs`, `onboarding/membership.rs` |
| Neighbouring releases run side by side. | `onboarding/upgrades.rs` |
| The schedule starts one run a night. | `training/nights.rs` |
| Nothing is served that fails a gate or lacks approval. | `training/gates.rs`, `training/approval.rs` |
| Broken data halts or warns, and banned columns are not used. | `broken_data.rs`, `fair_lending.rs` |
| IDs and tables are read exactly. | `customer_ids.rs`, `tables.rs`, `crates/data/tests` |
| Permissions are separate, and tokens can be withdrawn. | `edge/security.rs`, `edge/withdrawal.rs` |
| The clients fail over, and `load` counts what it sheds. | `crates/load/tests`, `clients/python/tests` |
| Exported weights reproduce the served risks. | `clients/python/tests/test_weights.py` |
| The public commands and flags exist, and `down` stops every node. | `crates/tribunal/src/main.rs`, `commands.rs` |
| `status`, the metrics, the console and `doctor` tell the truth. | `observability.rs`, `console.rs`, `onboarding/diagnoses.rs` |
| A grader discloses no more than its exposure. | `grading.rs`, `crates/grade/tests` |
| Members are not told who is scored. | `serving/members.rs` |
| Members hear of one noisy label for each draw. | `attacks.rs`, `training/labels.rs`, `training/retries.rs` |
| Every link is authenticated. | `crates/cluster/tests/cluster/identity.rs`, `edge/security.rs` |
| Tokens have even shares. | `edge/tokens.rs`, `crates/gateway/src/admission.rs` |
| 30,000 applications a second are scored on time. | No test asserts a speed. [Performance](../docs/performance.md) has the measurements. |
