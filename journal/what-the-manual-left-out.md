# What the manual left out

These rules hold in 7.0.0. They are not in the manual because a reader does nothing with them, or because an error explains them when they apply.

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
- A stopped node of any role but trainer and embedder stays listed in the console and in `doctor` for a day.

## Reading tables

- A feature named `default`, or one with no name, is left out with a warning. An unnamed column goes in silence if its first rows are empty, or if it comes first and holds whole numbers, as an index does.
- If `id` names another column and the table also has a `customer_id`, that column is ignored, and every update must have the column that `id` names.
- Under `remove = "."`, an update's ID may have only as many decimals as some ID of the table had at training. If the table wrote `2.710`, then `2.71` and `2.7100` are refused, since a float may have made them.
- Among dates, a number passes for a code if it is under 10,000 and no year, is all nines, or is one of up to eight that the table had at training. A duration must keep its Parquet type.
- Training takes a number for a code if several rows have it and a gap of half the other values' range parts it from them. A tenth will do for a number such as 999 or 97.
- Between commas, a column in which every cell has three decimals is read with a point, unless the model was trained on large numbers that had fewer decimals or were all far larger. In an update, `1.250` may stand beside `950` if the model's numbers are small or have more than two decimals.

## What a run reads of a history

- A snapshot's dates and IDs are checked once, and remembered by a digest of its bytes. The first check takes 8 bytes a row of the trainer's disk for snapshots, and 24 for periods.
- A file is not hashed again while it keeps its ETag on S3, or its inode and time of change on ext4, XFS, Btrfs, ZFS, tmpfs, overlayfs or NFS.
- A refresh reads no row if the history's bytes and the loans that count are those of the served version. The member's store keeps the joined rows of its newest version for that.
- A snapshot with under half the rows of the one before draws a warning.

## Broken data

- The exceptions of the four tests are in the comments of `crates/data/src/checks/`. Months are compared on 2,048 customers, and [the measurements](joining-dated-histories.md#broken-months) show what that misses.
- A column that is volatile in either of a member's two TOML files is so in both. The history takes today's `max_loss` unless it states its own. A grader heeds both settings from either table.
- A dated history is also tested as one table, so dropping over `max_loss` of its rows at once needs accepting.
- `python3 bench/broken_data.py target/release/tribunal --years 30 --seed 3000` repeats the manual's measurement.

## Loans, products and fields

- A month with under a tenth of the usual loans does not move the latest date, so a mistyped year does no harm.
- If the loan that was chosen with a customer's noisy label is no longer listed, the towers do without that customer until the next draw. A run warns once that is so of most customers.
- If a candidate gives every compared loan the same risk as the served version, `max_auc_drop` adds no noise.
- The product is never a reason: `base_risk` is that of a typical customer who asks for the same product. `max_changed_actions` counts a product's applications as at least 30.
- Under `max_changed_actions`, a token that has never sent a new field counts as referred. Once it has sent the field, its applications without it are tried at the median.

## Reports

- At most 262,144 held-out customers are assessed. With a history, each is given the alerts of their row today, and one who has left the bank is given another customer's.
- Without `--nulls`, `monitor` decides each null by the log, as [Vintages](vintages.md) explains. Without `--as-of`, it passes over a few default dates that lie long after all the others, with a warning.
- In a CSV file of groups, a group called `NA` counts as `(unstated)`.

## Explanations

- Under the anchored layer, the bank's driver is 0 where the others' adjustments would reverse its sign. A figure of `reasons` includes `weight`, and is at most `max_fall` plus `max_rise`.
- If a member's file has changed since the version was made, `reasons` gives a value as a range.
- In a notice, a member's first code weighs as much as its driver, its second half as much, and so on. `notice write --day` asks in rounds, the strongest member first, so that it asks no member whom the finished notice would not name.
- A member whose whole model may be noise is not listed in `lacks`. With 20,000 labelled customers at ε = 3, no notice was vague and 98% of first codes were true.
- A decision from before the first update that the store lost still gets a receipt. A request for a receipt gets 502 if reading the bank's store takes 5 s.

## Disclosure

- Under the anchored layer, one seal leaked a half to two thirds as much as under the panels. Taiwan's grades leaked no more after 30 trainings than after 12.
- If only the labels or other members' tables have changed, a member can tell a training from an exact repeat only at its end. A training beyond the limit then halts there, and counts.
- When a withdrawal of consent ends, the rows that were withheld are sent. Ending it through another trainer takes about 40 s.
- The embedders take the limit on new IDs from the trainer that last started or read a table. [A limit on new IDs](new-ids.md) has the rest.
- `export labels` needs two members' trainers before the first training, and all of them afterwards.
- A grader remembers the `id`, `id_form`, `ignore` and `csv` of the table that it was fitted to, and reads a plain file by those.
- For each set of towers, `tribunal disclosure` guesses from a customer's first embedding, their last, and the mean of all.

## Rollbacks and updates

- A silent member holds a rollback up for 6 s, and a member that says it is busy for 12 s. If it keeps sending rows, the wait is 12 s plus a second for each 200,000 customers, up to a minute.
- When a version has nearly caught up with a member's changed rows, all of those rows are judged for alerts again, which holds up other rows.
- If a large addition fails and is never sent again, the room that it reserved stays taken until the next version, or for a day.
- A retry gets a second position if a restore has removed every trace of its first attempt. A change sent between the two may then end on either side of it.
- On a bucket, an idle embedder notices within about a second that its newest batch has gone. It takes up to 15 s to notice any other lost batch, or a restored batch that no node has heard of, and 3 minutes for a pack.
- An embedder decodes two files at a time, each to at most 1 GB of cells. Over HTTP/2, a submission for which it has no room gets 503. [C61](bugs/6-C61-waiting-submissions-kept-decoded-rows.md) says what a waiting submission holds.
- A repair takes a file from before the backup for a lost one in the cases that [E91b](bugs/7-E91b-a-file-that-was-saved-again.md) lists. [J4](bugs/7-J4-last-nights-bytes-under-tonights-position.md) has the one case in which too high a `contains_updates` is caught.
- The manual's "some objects" that `backup` cannot check byte for byte are the bank's entries of updates, the volumes of rows for people who are not yet customers, and small notes whose damage leaves them valid JSON.

## Serving

- A gateway pings each member about 32 times a second.
- If both voting embedders vanish just as a switch is decided, the switch waits until one is back, or for one lease.
- A gateway that lacks a member answers `Tribunal-Fail-Over` with 503 while at least half of the running gateways say in the ledger that they lack none. If no other gateway answers, nginx asks again without the header.
- A gateway that finds a new mirror after being away from the ledger hears the members' floors again, as it does when it starts.
- If one of the night's idle threads starves for 0.1 s, they all get their ordinary share of the cores back for 5 s.
- Our clients leave a gateway after eight replies in a row with no full answer, and return to it after one full answer.

## Stores

- An object over 1 GiB is sent in parts, so none meets S3's limit of 5 GB for one put.
- Without `garage_version`, objects of 3,072 bytes or more go in parts, and nodes add a lifecycle rule that removes unfinished uploads within two days.
- On Garage, an object that every server lists and none can read counts as damaged, and a node that has a copy puts it back. While a server is away, nodes wait for the object. An object whose reads a proxy cuts short seven times in a row also counts as damaged.
- Garage's listings walk the names that were deleted in the last 24 hours, at about 0.15 s for 100,000.
- When the store stands in for a site's mirror, an answer takes about 90 ms on Garage, and several times that with the precautions for releases before 2.6.
- SeaweedFS's writes stall for 3 to 18 s when a server is killed, about 16 s when one freezes, and 15 to 40 s when one etcd server fails. After a machine goes silent they stall for up to 30 s at a time, over 90 s.
- To test a store under faults, as we did Ceph:

  ```sh
  bench/ceph.sh up /tmp/ceph
  STORE=/tmp/ceph/store.toml cargo test -p cluster --test cluster -- --ignored an_outside_store
  bench/ceph.sh faults /tmp/ceph 300 &
  tribunal-lab campaign --seconds 300 --store /tmp/ceph/store.toml
  bench/ceph.sh down /tmp/ceph
  ```
- Garage can undo a put if all its servers lose power at once, so nodes keep their own copy for 5 s more.

## The decision log

- A node reads back up to 512 stored files or 128 MiB a minute, and each file once more before it drops its own copy.
- `--check` first waits up to 20 s for everything that has been answered.
- Gateways keep their signatures for streams in `decision-vouchers/`, and the streams' names in `data_dir/kept`. Within a minute they give a restored ledger the names that it has forgotten.
- `restore` signs for every stream that counted when its snapshot was made, so backups may come back in any order and under any keys.
- `--accept-gaps` is noted under `decision-gaps/`, and later backups wait only for what those streams answer afterwards. While the ledger is away, no such note is written or believed.
- The write-once bucket gets `decisions/`, `decision-days/`, `decision-gaps/`, `decision-streams/` and `decision-vouchers/`. The first bucket names it in `decision-log-url`.
