# Where the documents disagreed

A review of 5.0.0 found 27 places where two pages disagreed, and 38 promises that some page had come to say less of. The rule is to make the stronger line true. It may be corrected instead only if no system could keep it, or if it misdescribes something harmless.
These verdicts come from reading the pages, the code and this journal. Nothing was run for them. *The brief* is what the users first asked for.

## The disagreements

### A fix has made the stronger line true

| | the stronger line | against | the fix |
|---|---|---|---|
| 3 | No restore undoes an erasure. | One under a former key is not taken back. | [K21](bugs/6-K21-an-erasure-lost-with-the-banks-secret.md). One that two members have is signed again. One that a single member has could be a thief's, so the training waits for the bank to name whom it erased. Two other cases are below. |
| 4 | The same ID with other rows is refused. | Both could apply. | [K11](bugs/6-K11-two-bodies-under-one-id.md). |
| 10 | The loss of a site loses no decision. | A late mirror ended in a gap, which might not show. | [K1](bugs/6-K1-a-lost-site-took-answered-decisions.md) and [K2](bugs/6-K2-that-loss-could-be-silent.md). |
| 17 | Scoring outlasts the rest of the hub. | A gateway that restarts in a switch needs a coordinator. | [K8](bugs/6-K8-a-switch-that-nobody-finished.md). The gateway finishes the switch itself, in about 11 s, or after a lease if no running node can vouch for the ledger. |
| 23 | `audit` lists all that a member has given, for good. | A restore can take its last 10 s. | [K25](bugs/6-K25-restore-takes-a-run-from-the-audit.md). Runs, signatures and the hashes of added IDs reach the node's disk before its reply leaves. A restore now takes them only if that disk was hung, or is lost too. |
| 25 | A token over its quota affects nobody else. | It can fill the disk, which stops every token. | [K39](bugs/6-K39-one-token-filled-the-logs-disk.md). Each token has a share of the disks. None can be kept from filling the store in the end, since every answer must be logged. |
| 26 | No promise rests on a wall clock. | Clocks ordered some changes. | [K15](bugs/6-K15-a-fast-clock-passed-an-erased-row.md). No clock lets a row pass an erasure, and two changes that a restore hid from each other are withheld. Older changes, and terms in days, are below. |
| 27 | A decision has a receipt while its version is kept. | A leader's death could lose them. | [K3](bugs/6-K3-a-put-cut-short-is-no-loss.md) and [B6](bugs/6-B6-receipts-after-a-restore.md). They now go only if the store loses an entry that they rest on. The README no longer says that it knows of no loss. |

### It is still an open bug

| | the stronger line | against | what is open |
|---|---|---|---|
| 2 | A version's contents at one revision never change. | After a double restore, a revision's number can be used again while all that remember it are away. | The limits call this unavoidable, and for a counter it is. But the log's streams show that names need no memory to be unique, and nobody has tried that for revisions. It has no test. |
| 3 | No restore undoes an erasure. | After the first version under the bank's new key, one that a member's restore brings back under the former key is only counted. | The bank must erase those customers again. One member's word could be a thief's, but two members' could be taken then as it is before that version. A test pins the count for one member. |
| 8 | A node with an old disk catches up before it answers. | An old etcd server rejoins, and can lose a write. | Tribunal's own nodes keep it. [Nothing tells an old etcd disk from a sound one](two-sites.md), but a trial replaces every server that joins two others. The manual leaves that to the operator. It has no test. |
| 14 | Every gateway serves a change within seconds, and the wait is at most 64 s. | Rows took 44 s after a switch, and the wait was 70 to 85 s after the loss of a site. | [K17](bugs/6-K17-rows-waited-after-a-switch.md). A silent gateway's lease must be waited out, but nothing shows that the rest must. At 20 million customers no row waited over 1.1 s, and the full size has not been run again. It has no test. |
| 17 | Scoring outlasts the rest of the hub. | An election in the ledger during a switch costs answers. Its crash then costs a lease, if the leader dies too and one of the bank's embedders is down. | [K31](bugs/6-K31-a-slow-ledger-stopped-the-coordinators.md). The attempt at the crash let a version go back, and the one at the election left a window. Each has a test that is expected to fail. |

### No system could keep it

| | the stronger line | why not |
|---|---|---|
| 1 | Versions never go back, even while the one coordinator that remembers is away. | Every other copy is gone. To the nodes that run, that coordinator is the same as a dead one that knew nothing, and scoring must outlast that ([V37](bugs/V37-a-gateway-answers-before-it-has-read-the-pulse.md)). A system could keep either promise, and not both. |
| 3 | An erasure holds while every member that has it is away. | Likewise: all that can be reached is as if there had been none, and to wait would let one member stop everything ([R19](bugs/R19-the-first-reply-opened-the-intake.md)). |
| 6 | No cell leaves its owner, if that means that none can be inferred. | No message carries a cell, and that is kept. But in split learning the bank's gradients decide what a tower encodes, and a member cannot tell them from honest ones. Only [grading](grading.md) bounds that. |
| 11 | The loss of two disks is always stated as a gap. | An old image looks like a disk that never had the last answers. With the other copy lost, only a third node could know of them, and an answer that waited for three could not be unaffected by one slow copy. The ledger's count leaves about a second. |
| 16 | One slow copy costs not even a delay, on two sites too. | If the slow copy is the only one off the site, an answer must wait for something else off the site, or be lost with it. A third site's embedder avoids the store's delay. |
| 26 | No clock orders two changes from before 6.0.0. | They have the same bytes whether they overlapped or a restore parted them. To withhold them all would take away rows that were rightly served (K15). |

### It misdescribes something harmless

| | the lines | what is so |
|---|---|---|
| 5 | Only embeddings and gradients cross, against noisy labels and reason codes. | Training and scoring send no more. An operator may export noisy labels, which say no more than gradients do. A member may consent to codes that it writes itself, and a true reason must say something of a row. |
| 7 | No one member can steer, against the anchored layer's bank. | The panels are the default, and bound the bank too. The other layer needs every member's signature, and never says `certified`. |
| 9 | `start --host` takes any disks, against replacing servers by hand. | The first is the trial's command, which takes those very steps. The second is for production. |
| 12 | `data_dir` may be wiped, against keeping it. | Any one node's may. The advice spares a second copy, in case the other is lost next. |
| 13 | Nodes' disks need no backup, against a disk that lasts. | The same. A journal helps only by being newer than the store's backup. |
| 15 | One slow disk delays no answer, against a wait for the gateway's and a mirror's. | An answer waits for any two of three. The page on sizing describes an earlier release. |
| 18 | With two away, anchored answers are degraded, against "unless the bank is among them". | The table left that out. |
| 19 | `min_records` is 1 under the anchored layer, against "the bank, or else two others". | Both: it is 1, and at least 2 without the bank's. |
| 20 | A certified decline gets no loan whoever lies, against `trust_label_holder`. | It holds by default. That term is the members' signed choice to leave the bank out of it. |
| 21 | A rollback leaves no stray alerts, against alerts that outlast rollbacks. | The stray ones were on rows that no update had touched ([N52](bugs/N52-a-rollback-leaked-sealed-replays.md)). |
| 22 | What earlier releases stored opens whole, against four gaps. | Three are things that those releases dropped or never recorded. The fourth, 1.0.0's receipts and entries of updates, lacks what tells them from [forged ones](bugs/G2-spliced-receipts.md), so no system could trust them. |
| 24 | A full retrain every night, against 24 a year. | The limit is each member's own consent, and may be `"unlimited"`. `doctor` warns if the schedule exceeds it. Other nights refit. |
| 26 | No promise rests on a wall clock, against terms in days. | A limit for a calendar day or year must read a calendar. |

## The promises that had come to say less

The numbers are those of the review's list, and each is followed by what some page had taken from it.

| verdict | promise |
|---|---|
| **Whole again** | P9, a trainer that answers only pings ([K33](bugs/6-K33-a-trainer-that-answers-only-pings.md)). P84, a full disk (K39). P38, two bodies under one ID (K11). P44, a false loss after a leader's death (K3). P46, a forgotten embedder's hour ([K10](bugs/6-K10-limits-that-followed-a-failure.md)): one that reaches no gateway acknowledges nothing. P59, a slow etcd leader, while its calls take under 3 s (K31). P77, `check` faulting right answers ([K9](bugs/6-K9-check-after-a-loss.md)). P68, waived gates (F1, F2): they are now waived only with nothing to compare, or by a person. |
| **Said again**, since only the page said less | P34 is in [the promises](../docs/promises.md), "even if the ledger goes back too". It needs a node in reach that remembers the floor, as any system would (1 above). P92, programs that keep working, is in [the page on installing](../docs/installing.md). |
| **Open** | P2, old servers (8). P17, numbers used again (2). P27, a lost `replay`, which now ends only if its member does not send the row again ([K12](bugs/6-K12-lost-peaks-end-a-replay.md)). P32, slow changes (14). P35, an erasure under a former key that comes back late (3). P48, the ledger's failure in a switch (17). P59, an etcd leader that is slower still must be moved by hand. P61, SeaweedFS's stall ([K18](bugs/6-K18-a-frozen-seaweedfs-server.md)): it is about 16 s for a frozen server, and still about 90 s for a silent machine, in waits of up to 30 s with the fence. P90, requests lost to a link's fault ([K30](bugs/6-K30-late-answers-with-no-fault.md)). |
| **No system could keep it: every copy is gone** | P1, decisions older than `sent` ([L2](bugs/L2-a-restored-store-lost-decisions.md)). P33, updates older than every journal. P49, two disks. Each of those losses is stated. P82, the count of draws. |
| **Nor this: two histories look alike** | P5, a run that is put back ([V28](bugs/V28-a-run-number-is-given-out-again.md)). P16, an older version (1). P46, a row that only a forgotten, cut-off embedder has (K10). P51, an image (11), and a stream that stays `unclosed`, since two torn writes can have the bytes of a true loss ([K27](bugs/6-K27-two-torn-copies-leave-a-stream-unclosed.md)). That one keeps its test, which is expected to fail. P54, 1.0.0's receipts (22). P59, a name without bytes ([S6](bugs/S6-a-name-without-its-bytes.md)). |
| **Nor this: it lacks its input** | P55, reasons for a lost row. P88, rows that 4.0.0 did not keep, or that a store has lost. |
| **Nor this, with the other promises** | P18, a rollback across an expulsion would bring that member back. P45, the decision log is never deleted, and a noisy label is never drawn twice. P63, two members are too few for panels, and none can train without the bank. P68, an exact gate would show a label. |
| **Harmless** | P6, secrets and noisy labels are inputs too. P8, other options are another run. P58, a plain copy of a running store can be torn, and `backup` exists. P60, S3's and TLS's own checks of the time refuse, and change no answer. P74, a frame is several calls, and each row names its version. P75, another program's rounding. P91, a bound of 64 workers. |
| **Choices**, which another design could remove | P18, a version's room. P45, a member's sample of its past embeddings. P63, a liar that blocks the training after an expulsion. |

## What the fixes took from other promises

| promise | what happened |
|---|---|
| P57, members refuse beside an old ledger and store | The fix of [B22](bugs/6-B22-backups-of-a-training-stopped-scoring.md) let them count as present. It is undone. |
| P65, a replaced secret is worthless | K21's first fix let one member erase anyone with it. It is replaced. |
| P39, the earlier submission is applied first | Two rows that a restore hid from each other are withheld. K15 shows that no system could order them. |
| P33 and P40, no update is lost, and a run halts if it cannot tell what a table contains | Since [E3b](bugs/6-E3b-a-table-could-not-move-on.md), a table that states no position may move on from a proved update. A stale value that no run or update has shown then passes, as in 5.0.0. Nothing tells it from a new one, and the users require that a night goes on with a new one. So no rule keeps both, and it is a known issue. |
| P128, `grade apply` refuses a table that looks broken | The fix of [T56](bugs/6-T56-a-grader-refused-alike-customers.md) took a small table for an update. It is undone. |
