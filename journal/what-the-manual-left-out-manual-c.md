# What the manual left out: limits, stores, serving and the decision log

These facts were in the manual of 7.0.0 before it was rewritten. A reader does nothing with them, so they are kept here.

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

## The decision log

- A node reads back up to 512 stored files or 128 MiB a minute, and each file once more before it drops its own copy.
- `--check` first waits up to 20 s for everything that has been answered.
- Gateways keep their signatures for streams in `decision-vouchers/`, and the streams' names in `data_dir/kept`. Within a minute they give a restored ledger the names that it has forgotten.
- `restore` signs for every stream that counted when its snapshot was made, so backups may come back in any order and under any keys.
- `--accept-gaps` is noted under `decision-gaps/`, and later backups wait only for what those streams answer afterwards. While the ledger is away, no such note is written or believed.
- The write-once bucket gets `decisions/`, `decision-days/`, `decision-gaps/`, `decision-streams/` and `decision-vouchers/`. The first bucket names it in `decision-log-url`.
