# Releases

Five organisations never upgrade on the same day. Until 1.0 nothing said which builds could meet, and nothing stopped two that could not.

## The rule, and where it is checked

| option | outcome |
|---|---|
| Any two releases with the same major number | Rejected. Each release would have to be tried against all of its forerunners. |
| Neighbouring minor releases, as in etcd | Chosen. One pair is tried for each release. |
| A header on every call | Rejected. It costs something on every ping, and each service would have to check it. |
| The TLS handshake's application protocol | Chosen. It costs nothing, it covers every connection between nodes, and handshake probes already use it. |

A handshake with no protocol in common fails with an alert that names neither side. So every release also offers a last protocol, in which the
called node states its number and hangs up. The caller then rests for a second. Four nodes that retried ten times a second would use up their
member's 25 handshakes a second, and it would be named for flooding.

The rule is not checked through etcd or the stores. A release that changes what is kept there must refuse its forerunner's records itself.

There is no earlier release to test against, and a second build would double the time of CI. So the test rewrites the number in a copy of the program.
By hand, all 25 nodes of a trial went from 1.0.0 to such a 1.1.0 in 30 s, under 10,000 applications a second. All 450,000 got a full answer within 150 ms, and `check` recomputed them.

## Packaging

One compilation, by maturin, gives the program in the wheel, the archive and the image. It is linked dynamically, like the one that is benchmarked,
because a static glibc loads the host's name resolvers and can crash on another version. The image is `FROM scratch` with those libraries: 60 MB, or 23 MB compressed.
CI does not run `release/build`, which took six minutes, so the script tries what it has made.

The image ran the whole demo under podman and runc, with no capabilities. The tutorial ran under the real units, in five containers that each booted systemd 252.

## The chart

A node's file holds its name and its address, and the image has no shell to fill those in. So the chart renders a file for each pod, and Kubernetes
puts the pod's name in the arguments. Each trainer, embedder and coordinator has a Service of its own, because their callers choose among replicas.
Those Services publish pods that are not ready: an embedder is unready while the coordinators are away, and hiding it would stop all scoring.

`helm-sdkpy` needs Python 3.12 and has no call that only renders. `helm-python-sdk` wraps the same Helm library, and has neither limit.
No Kubernetes could be had, so the tests have a small stand-in, which mounts only what a manifest names. The chart says that it has never been installed.

## Trying release 7.0.0 as a new user

A model that had only the documents upgraded running trials, and installed the release outside the checkout. It found no fault in the program. The 32-core machine was shared, at loads of 40 to 340, so the times are poor ones.

### The upgrades

`release/upgrade.py` gives a trial a past under the old program: two trainings, updates, a withdrawal, 20 replayed rows, erasures, a return, a rollback, receipts and a backup. A client scores every 20 ms throughout.
It compares 3,001 customers' answers at both gateways, the alerts, a retried update's position, the decision log and the receipts. It does so after the upgrade, a refresh, a training, a rollback, a restore of the old backup and another refresh. It is not in CI, which has no old program. The tests there open stored copies of each release.

| run | from | customers | the bank is on | scoring stopped, s | the first erasure took, s | outcome |
|---|---|---|---|---|---|---|
| 1 | 6.0.0, on a rollback | 20,000 | folders | 2.7, with no last backup | | One customer gained an alert. |
| 2 | 6.0.0, on a rollback | 20,000 | etcd and Garage | | | The last backup failed, since `down` had stopped Garage too. |
| 3 | 6.0.0, on a rollback | 20,000 | etcd and Garage | 9.9 | 62 | Three customers gained an alert. |
| 4 | 6.0.0, on a rollback | 20,000 | folders | 12.5 | 63 | The same three did. All nodes were stopped at once, which took 10 s. |
| 5 | 5.0.0 | 20,000 | folders | 3.3 | 64 | passed |
| 6 | 6.0.0 | 3 million | folders | 9.0 | 61 | passed |
| 7 | 5.0.0 | 20,000 | etcd and Garage | 11.1 | 59 | The script stopped at `doctor`, which wants the third site's embedder that 6.0.0's changelog asks for. |
| 8 | 5.0.0 | 20,000 | etcd and Garage | 9.3 | 60 | passed, with that same finding of `doctor` printed |
| 9 | 6.0.0 | 20,000 | etcd and Garage | 8.5 | 63 | passed |
| 10 | 6.0.0, on a rollback | 20,000 | folders | 3.1 | 64 | passed, and two customers gained an alert |

Of run 6's pause, stopping took 2.2 s, the last backup 3.6 s and starting 3.6 s. Nothing larger was upgraded, and nothing on separate machines. In every run that reached its end, each of the client's answers was in the log, and no version went back.

**Runs 1, 3 and 4 failed the script's first rule**, that no answer may differ. No risk differed, and no alert was lost. To see whether the upgrade was the cause, we gave 300 customers strangers' rows, restarted on the same seed, and refreshed:

| before and after the restart | replays while the rollback was served | customers whom the refresh gave an alert |
|---|---|---|
| 6.0.0 and 6.0.0 | 127 | 51 |
| 6.0.0 and 7.0.0 | 127 | 23 |
| 7.0.0 and 7.0.0 | 149 | 0 |

So a rollback under 6.0.0 lacks alerts, and the upgrade brings their number to about what 7.0.0 has all along, as the changelog warns. The other difference was an `anomaly` that the new training had raised, and that a rollback keeps by design.
The script now allows a gained alert in those two cases alone. By default its past ends with a refresh, and then every field must be the same after the upgrade and after the next refresh.

Four more trials began on 6.0.0:

- **Going back.** After a refresh under 7.0.0 we emptied the ledger, the stores and the disks, and restored the backups under 6.0.0. Every check passed, also after a refresh. A first attempt ended on a mistake in our script.
- **A lost store.** After a refresh under 7.0.0 we emptied payroll's store, and later the bank's, and restored 6.0.0's backups. Payroll was missing, and then the gateways refused, until the `train` that the recovery page asks for. Every erasure and replay then stood, and the log had no gap. The receipt of a decision that rested on the bank's lost updates could not be made.
- **The changelog's steps.** These behaved as it says: an erasure that 6.0.0 missed under an `id_form`, `contains_updates`, `max_loss` and the log's new columns. The first trial above showed the empty pipe, the column `Op` and the default limit on new IDs. We did not try its steps for Kubernetes, versioned buckets, graders or repairs.

A case that upgrades from 4.0.0 and asks for 20 receipts got them all.

### What the documents lacked

| we found | the documents now say |
|---|---|
| The changelog's steps came last, "before the next run", but ten are due before the new nodes start. | They are grouped by when they are due. |
| It did not say to install the new systemd unit or alert rules. | It does. |
| Copying every store lay inside the pause. | Back up first, so that the last backup is small. |
| Stopping every node at once took 10 s, against 2 s. | Stop the coordinators and the ledger last. |
| The first update waits for a lease. | They give that minute. |
| The copy was "the way back", with no steps. | There are three steps. |
| An error cited the heading "From release 4", which had gone. | The heading is back. |

### The packages

| what | outcome |
|---|---|
| `release/build`, in a fresh clone | It made the wheel, the archive and the image in 20 minutes. The three hold the same program, and each is 47 MB. |
| Its last step, the demo in the image | **Not run.** podman's runtime, crun 1.8.1, refused this machine's hybrid cgroups, so the script failed there and wrote no checksums. |
| The wheel, in a new environment | The demo, every shell and Python example of `docs/interfaces.md`, and `five_frames.py` ran. |
| `pip install git+file://…`, in another | It took 15 minutes, with the first build's compiled dependencies. The demo and the same page's examples ran. |
