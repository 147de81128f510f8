# What the fixes of release 4.0.0 cost

This describes that release. Later ones have replaced many of these mechanisms.

These are three alternating runs of [`bench/costs.sh`](../bench/costs.sh) on one quiet machine with 32 cores, with 400,000 customers. Every answer was on time in all six.

| | 1.0.0 | 4.0.0, at `bdde417c` |
|---|---|---|
| p99 at 30,000 applications a second, with a gateway killed | 3.5, 3.7, 3.7 ms | 6.8, 8.6, 8.1 ms |
| p99 until an update is durable, at 10,000 rows a second | 32, 19, 27 ms | 59, 29, 33 ms |
| p99 until it is served | 1.28, 1.26, 1.27 s | 1.36, 1.37, 1.35 s |
| a training | 8.3, 7.1, 9.0 s | 7.5, 9.0, 8.4 s |
| processor time for all three | 260, 244, 268 s | 277, 313, 301 s |

On S3, a put of an update takes nine calls in place of one. In one run on a busy machine, a member's feed fell from 93 to 36 submissions a second.
An append has since gained two more calls on any store, and `update` and `erase` one more call to an embedder.
An idle embedder asks its store twice as often, and each submission first checks that the store has the served version.

The latest fixes add these calls to the stores:

- On S3, a write is followed by one page of a listing, at most once in 10 s for each folder.
- An erasure makes about six more calls before it is acknowledged. An update makes one more if its table has a TOML file, and a sweep lists two more folders.
- Each embedder lists `peers/` every second. Each coordinator reads the record and lists one folder every 2 s. Each gateway reads every list of a day's streams once a minute.
- The leader reads some twenty copies of the record after each run, as does `restore-ledger`. A run that compares a table reads the log's indexes once more.

They also change formats:

- A member's store has two new places, `peers/` and `described/shapes`, and some names in `updates/archive/` have a suffix.
- Each update names the version under which it was sent. An erasure's positions come with a version and a flag, in the bank's changes, the outline and the slopes too.
- The bins of a column of dates have one more field, as do the list of the tables that were read, the leader's pulse, `EnlistReply`, `PresenceReply` and the reply to `POST /v1/lost`.
- A mirror's segments and closing records say which of the stream's mirrors it is, so a crashed stream has one closing record for each. Earlier records count as they did.
- A peak takes 19 bytes on a coordinator's disk, and a rollback without a member writes the peaks there once more.

Some of the cost is in availability:

- A gateway that reaches none of the bank's embedders refuses, where it answered `degraded`. Requests that are under way when they fall silent wait up to 2 s for that refusal.
- `erase`, and the bank's `update`, report only once two other members have recorded the change as served, or one in a consortium of three.
- `update` and `erase` wait up to 64 s after a gateway dies or the leader reconnects, and need a leader to report. The durable acknowledgement does not wait.
- An erasure's acknowledgement waits up to 0.1 s for a gateway's ping, and 1 s if there is none. It also reads the newest revision from the bank's store, and is refused with 503 if it gets neither.
- A member counts as missing for a customer whose latest update the served version cannot read, as after a rollback. The column used to count as null.
- After a member has left lost updates to its table, it counts as missing for each added customer who is in that table, or was on the roster before an erasure, until it hands in their row. So it does until the next version, for one whose row a repair brings after the table was read.
- A roll-out waits up to 60 s for a member to sweep the erased rows of customers who have been added again.
- If the bank adds a customer again whose erasure came in a repair, a member that still has a row from before that repair is missing for them until it sends another.
- If a late journal adds a customer on a row that the bank's table outranks, the bank is missing for them until the next version, or until it sends their row. A journal that puts an erasure back below a table waits for a gateway's word if that customer has returned.
- After a loss that no journal has filled, the bank's log keeps for good the hash of the ID of each customer who is updated. A journal whose entries must move to new positions waits for a gateway's word.
- If embedders start on new disks while a backup is being copied in, its last submissions may be reported as lost, and need a repair by hand.
- An addition or an erasure is reported once the members have answered for it, or after 2 s if one is late, and 6 s if several are. A version takes 3.1 million additions, where it took 4.2 million.
- `status` waits up to a quarter of a second for a gateway or the leader to vouch for the ledger. If no gateway has registered since the ledger or the last coordinator restarted, it takes 3 s and names no version.
- After the ledger and the bank's store are both restored, nothing is scored until a run publishes a higher version.
- A customer whose erasure has waited 60 s for a gateway is refused there, where the answer was `degraded`. So is everyone, if the bank cannot say whom its overdue updates are for.
- An embedder that has been cut off from all of the bank's nodes for an hour takes no updates. After the bank's whole site restarts, it takes none until all members but one have been reached.
- A gateway that has started, or has been away, waits for the leader's next pulse before it answers, or for 5 s if no coordinator leads, and 10 s if the ledger keeps restarting too.
- A member is missing for a returned customer who was erased while it was expelled, or whose row a repair has left in doubt, until it sends their row again. A roll-out can wait up to 60 s for a member's sweep.
- A bank's embedder that no gateway reaches may refuse an erasure with 503, so that it goes to another. After a restore, any embedder that the bank cannot reach takes nothing until it can.
- A gateway that starts while the updates are being collected anew is ready up to 6 s later.
- While a member is behind after a rollback, a coordinator that starts loads the replaced versions too, and as the leader it collects no updates until it has, for up to five minutes.
- For two hours after the ledger has lost a dead embedder's entry, an outage of that member's store makes the member missing. The same holds after an embedder has retired while that store was away, or the store is put back to before then, and can if the ledger restarts just after a leave. An embedder whose store hangs takes up to 2 s longer to stop.
- A new leader collects no updates until a gateway has registered, or all members but one have told it which revision they remember.
- An update that is still waiting when all of its member's embedders have restarted counts as overdue at once.
- An embedder whose store lacks the served version takes no erasures outside a repair, and counts only while all of its member's embedders answer.
- An embedder whose disk fails takes no updates. A gateway that cannot read its tokens answers 503.
- `explain` and `notice write` wait a few seconds for the decisions that are on their way to the store, or 20 s while it takes none.
- If a gateway's disk is lost, and one mirror's copy is lost, torn or was never begun, the stream stays `unclosed` and `decisions --check` fails, even if the other mirror had everything.
- If the bank loses both a version's entries and a part of its log, none of that version's decisions from before the loss can be explained, and later ones need their `--position` and `--revision`.
- After the bank's store has lost entries, `reasons` may refuse an added customer whose row was replaced or erased only after 30 days under one version.
- If every embedder's TOML file is broken, or the token is wrong while one embedder is down, `update` says so after 3 s, but gives up only after a minute. An error no longer shows the words of a proxy before S3.
- While 10 million decisions wait for the bank's store, a token gets at most 40,000 answers a second from a gateway.
- While the noisy labels are stale, nights keep the towers, and `train` halts until someone orders a new draw.
- A run halts if some customers' former rows turn up under other IDs. Looking for them costs a pass over the binned file on any night when rows have changed.
- A run halts on a table that is dated before the last one, unless it states its position or has every update. It used to warn.
- If a table states no position and is dated before the last updates, the next table is compared with those too, and halts the run if it differs from them and states none either.
- A CSV cell of several lines is refused if those lines would also make whole rows. `grade apply` refuses a column that has moved a third of its values to another part of its range.
- A run halts if the bank's coordinator and its trainer read different bytes of its table, as when that is replaced just between their readings. The coordinator now reads all of it.
- A run halts if a member begins to grade during it. After labels have been found reversed, no refit may use the towers of any version that was kept at the time.
- An address that floods a gateway, and has never shown a token, is served by one thread, and may find its connections closed.
- A gateway, coordinator or command refuses a ledger whose leader runs a release that it may not run beside.
- `export labels` before the first version waits for two of the members that have enlisted a trainer, if any have. A coordinator that has just started waits up to 3.5 s for the trainers before it begins a run, and for as long as two members' are away.
- `status` shows a run once the leader has taken up its order, and a commit once the bank's store has it too, which takes one more write to the ledger. Each member reads its table back from its store before it seals.
- Gates on the AUC judge it with noise, so with under about 300 held-out defaults they now and then reject a sound candidate, or pass one just beyond the limit.
- A run reads the served version and its updates once more, if it has had any. `notice write` needs the ledger, and refuses a decision on a customer who was erased and added again, if that revision's entry has been lost.

And some is in privacy:

- If the bank's site is put back twice before its first version, what two forgotten histories had both spent of ε can be counted twice.
- The coins of a draw get 95% of ε, and the verdict on whether it is stale gets the rest. A halt for labels that are plainly stale tells members one fact about the whole book, which ε does not cover.
- Members learn how far each other's logs of updates have come, and embedders keep raw rows on their disks for up to 15 days of their own running time.
- The archived rows of a version whose manifest is lost for good stay until the next version is forgotten.
