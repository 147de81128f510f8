# Journal

One entry for each design decision: the problem, the options with their numbers, and what failed. "The prototype" is an
early model in PyTorch, whose figures are marked as such.

- [The baseline](baseline.md): the first whole system, which later figures are measured against.
- [Bugs](bugs/README.md): how each one showed, what caused it, how it was fixed, and what that cost.
- [What the fixes of 4.0.0 cost](costs-of-release-4.md): in speed, availability and privacy.
- [What the fixes of 6.0.0 cost](costs-of-release-6.md): updates, scoring and the loss of a site.
- [Figures by release](figures-by-release.md): the summaries that earlier manuals gave.
- [Release 7.0.0 against 6.0.0](seven-against-six.md): every run behind the manual's figures for one machine.
- [The manual](the-manual.md): what we cut and where it went, and installing as a new user.
- [What the manual left out](what-the-manual-left-out.md): rules that hold, and that no user acts on.
- [Where the documents disagreed](where-the-documents-disagreed.md): which line is true, and which no system could keep.

## The model
- [Ten panels](ten-panels.md): the top layer, and the ones it beat.
- [Tests of the promises](tests-of-the-promises.md): which tests cover what no record of clients can.
- [A quicker release build](build-time.md): three tries, of which none was kept.
- [A quick CI](a-quick-ci.md): where the tests' time went, and what each change gained.
- [The last check of 5.0.0](the-last-check.md): the suite, the witness, and every target beside its figure.
- [The frontier](frontier.md): accuracy against referrals, and two dials that we built and then removed.
- [Monitoring](monitoring.md): what counts as an application, and where a version's baseline is kept.
- [Vintages](vintages.md): at what age a loan meets its prediction.
- [Offers](offers.md): a decision for every flagged answer, and what each policy earns with and without a liar.
- [A report in a lender's language](lenders-report.md): actions, profit and the worst liar at any cut-off, and rates by group.
- [Learning defaults](learning-defaults.md) that suit any size of table, with no early stopping.
- [Monotone heads](monotone-heads.md): more money never lowers a risk, small tables get real probabilities, and drivers agree with reasons.
- [Steady nights](steady-nights.md): an order of rows that a few new labels do not disturb.
- [Embedding precision](embedding-precision.md): one byte a value cost nothing that we could measure.
- [Disclosure](disclosure.md): one rounded score a tower, so that embeddings do not give the columns away.
- [The matrix kernel](matrix-kernel.md): our own, so that every processor gives the same bits.
- [Integer towers](integer-towers.md): the first layer straight from a table's bytes, and why cores stood idle.
- [The anchored layer](anchored-layer.md): capped terms on the bank's own score, and what we tried for partial overlap.
- [Thin files](thin-files.md): terms that know who holds a record, and where the rest of the pooled gain goes.
- [Exact sums](exact-sums.md): one digest however the rows are dealt, training across workers, and the slow lesson.
- [True labels](true-labels.md): training the bank's towers again, without showing it.
- [Training in bytes](training-in-bytes.md): exact byte products on every processor, their accuracy, and loading a step ahead.
- [The matrix unit](the-matrix-unit.md): the first layer on AMX, with the same bits.

## Defences
- [Alerts for absent customers](alerts-for-absent-customers.md): a peak goes by customer and life, and not by row.
- [What the alerts remember](what-the-alerts-remember.md): a peak passes to whatever is served next, and needs no row to carry it.
- [Gates that cannot be measured](gates-that-cannot-be-measured.md) fail.
- [Seals](seals.md): how much of the Merkle tree a gateway keeps.
- [Alerts](alerts.md): why they look for leaps between versions, through a head for each member alone, and why they end.
- [Receipts](receipts.md), and what a member checks before it signs.
- [Label privacy](label-privacy.md): how to measure what gradients give away.
- [Label coins](label-coins.md): why they are random, and how a bank that has lost its history still counts them.
- [Grading](grading.md): a bound on what the bank learns that holds whatever it does, and the options that we rejected.
- [The disclosure meter](disclosure-meter.md): why it was built, how a bank beat it, and the report that is left.
- [Retries](retries.md): true labels read from a digest, and the space and time that a member could waste.
- [Stalling, and the evidence against a member](stalling.md): how a frozen trainer changed certified predictions, and what is kept of each member's conduct.
- [The attack lab](attacks.md): one catalogue, run in one process and on a cluster. [Its results](attack-results/attacks.md) are generated.
- [An authority for each member](an-authority-for-each-member.md), so that none can speak as another.
- [The signed charter](signed-charter.md): what is signed, and who vouches for the signers.
- [Membership](membership.md): expelling and admitting a member, and whose consent that takes.
- [Rotation](rotation.md): certificates in place, and authorities by amendment.
- [Quotas](quotas.md): what a flooding member could do, and what it costs now.
- [Handshake probes](handshake-probes.md): how `doctor` questions a node that will not let it in.
- [Safe defaults](safe-defaults.md): consent, what counts as a training, and the drafted charter.
- [One rule for alerts](one-rule-for-alerts.md): one record of facts, in place of the earlier ways of carrying peaks between versions.
- [Alerts and trainings](alerts-and-trainings.md): why a band's fall cannot be told from a lie, and how far a training may move one.
- [Alerts and old rows](alerts-and-old-rows.md): one rule for repairs, rollbacks and restores, and the replays that a recorder saw vanish.
- [Alerts at the edges](alerts-at-the-edges.md): crowds, thresholds, repairs, restores and empty rows, and what the alerts catch now.

## Data
- [One reading of a cell](one-reading.md), by every route, and `1.250` between commas.
- [Ingest](ingest.md): from a file in any order to a byte a cell, in bounded memory.
- [A shorter night](a-shorter-night.md): reading before there is a roster, and decoding each file once.
- [Customer IDs](customer-ids.md): any string in 16 bytes, so that not even a chosen pair collides.
- [The synthetic world](synthetic-world.md): hard enough not to flatter the model.
- [Tables as their owners keep them](tables.md): descriptions, partitions and S3, and how a table is held still while it is read.
- [Broken data](broken-data.md): comparing each file with the last, accepting a change once, and keeping the roster out of it.
- [Reading exports](reading-exports.md): what has one meaning, and what is refused.
- [Ingest in stretches](ingest-in-stretches.md): by row group, and merged by ranges of keys.
- [Workers](workers.md): one scheduler, and an ingest whose sorted runs first passed through the store.
- [A night in shards](a-night-in-shards.md): the roster, the draw and the alerts a shard at a time, and what memory still grows.
- [The shuffle](the-shuffle.md): a table crosses the network once, and its sorted runs stay on the workers' disks.
- [A night's waits](a-nights-waits.md): a timeline of every process, five waits that it showed, and what still limits workers.
- [A cheaper night](a-cheaper-night.md): fewer hashes of each ID, narrow towers in registers, and why workers still gain so little.
- [Head starts](head-starts.md): the roster travels before it is needed, and a disk keeps the likeliest next version.
- [Bulk gives way](bulk-gives-way.md): a window of shards that follows the store's queue.
- [Quick acknowledgements](quick-acknowledgements.md): why a small call to Garage waited 40 ms.
- [Disk and memory at full size](disk-and-memory-at-full-size.md): one copy of each large object, and each role measured at 16 and 64 million customers.
- [Four tests of broken data](four-tests-of-broken-data.md): why the check was redrawn, with its false halts and misses.
- [Which columns mark a change](change-feeds.md): the marks that are obeyed, and those that must be declared.
- [The order of a feed](the-order-of-a-feed.md): why columns of order are read only for a repeated customer, and refused where unclear.
- [Every reading of a feed](every-reading-of-a-feed.md): why stacked tools must all give the same row.
- [Codes among numbers](codes-among-numbers.md): telling 9999 for "no score" from a score.

## Training, the ledger and the stores
- [Telling absent, damaged and unmounted apart](telling-absent-from-damaged.md), with no file of identity.
- [One round trip a step](one-round-trip-a-step.md): the trainer asks, and the coordinator only answers.
- [One record](one-record.md) in the ledger, and no control service.
- [One client for two ledgers](one-client-for-two-ledgers.md): the embedded one speaks etcd's protocol.
- [The S3 server](the-s3-server.md): what it took to make a put durable.
- [The simulator](simulator.md): seeded schedules, model checking and planted bugs.
- [Training under faults](training-faults.md): what real processes showed.
- [Power loss](power-loss.md): what real machines showed, and how long recovery took.
- [Step size](step-size.md): rows in a step, against round trips.
- [Stores that cannot be believed](stores-that-cannot-be-believed.md): putting to Garage, and every place where a node drops its own copy.
- [Ceph](ceph.md): its gateway under faults, and why the manual recommends it.

## Serving
- [Ailing gateways](ailing-gateways.md): leaving one that is ready, and gives no full answer.
- [The bundle](the-bundle.md): scoring from memory, and how a gateway verifies 200 million embeddings.
- [The bundle in shards](the-bundle-in-shards.md): 37 bytes a customer, seals that any machine can make a part of, and fetching them in parallel.
- [The overlay in memory](the-overlay-in-memory.md): a day of updates in about 500 MB, readable at any revision, and when a gateway may answer.
- [Lookup against bundle](lookup-against-bundle.md): the two serving paths side by side, on separate machines.
- [Presence](presence.md): a ping that names no customer, and a lease that is a term of the charter.
- [Versions never go back](versions-never-go-back.md): a lease that a gateway yields.
- [Restored ledgers](restored-ledgers.md): trusting the ledger only as far back as the connection to it.
- [Alerts on updates](alerts-on-updates.md): the nightly tests, for one row at a time.
- [The overlay](the-overlay.md): one order for everybody's updates, and the bugs that the simulator, an attacker and an outside check found in it.
- [Switching on an ailing ledger](switching-on-an-ailing-ledger.md): a slow server, or a gateway that dies in the switch.
- [Batching](batching.md): how long to gather applications, when they still went to the members.
- [Hedging](hedging.md): when to ask a second embedder, likewise.
- [Gateway efficiency](gateway-efficiency.md): what one core serves.
- [Runs at full scale](full-scale-runs.md), and [ratios on one machine](one-machine.md): every run behind the figures on performance.
- [Updates at full scale](updates-at-full-scale.md): two runs with 10,000 changed rows a second, what made the first slow, and a restart after a day's changes.
- [The number at the target](the-number-at-the-target.md): 250 million customers and 100,000 a second on 48 machines, twice, through losses of power, and what missed.
- [Where the time goes](where-the-time-goes.md): 250 million customers on 49 machines, against the hardware's limits.
- [A healthy leader was unseated](an-unseated-leader.md): two coordinators probed the store under one name, and slow counted as refused.
- [A real loss of power](a-real-loss-of-power.md): release 7 under the audit, on 16 machines that drop unsynced writes.
- [The number for release 7](the-number-for-release-7.md): a retrain, a switch and the loss of each site, at 250 million customers.
- [The number for release 8](the-number-for-release-8.md): the same before and after its changes, and the brief's own size.
- [An erasure of unknown age](an-erasure-of-unknown-age.md): why a customer may be refused before 60 s once the bank's embedders have all restarted.
- [Where an answer waits](where-an-answer-waits.md): each part of the slowest requests, and the threads' priorities.
- [Freeing a version](freeing-a-version.md): why an old version goes slowly, and why heaps are kept.
- [Turns at the disk](turns-at-the-disk.md): what the slowest 1% wait for on one machine, and what was tried.
- [Scaling](scaling.md): from one gateway to fourteen, and what one does past its capacity.
- [Overload](overload.md): serving the newest first, why refusing at once fails, and what no server can cure.
- [Quotas for tokens](token-quotas.md): sharing the processor, and holding back what brings no decision.
- [Loitering connections](loitering-connections.md): close nothing until room runs out.
- [Failover](failover.md): the storm of TLS handshakes when a gateway dies at peak, the last thousand requests, and what limits HTTP/1.1.
- [The client and the load generator](load-generator.md): failing over in time, without making overload worse.
- [Serving under faults](serving-faults.md): the bugs found, and what clients see.
- [One view](one-view.md): a machine that decides what a gateway answers from.
- [A plainer coordinator](a-plainer-coordinator.md): its parts, how it follows the ledger, and what an idle cluster costs.
- [The lean core](lean-core.md): what each change to a request's path gained, where the source grew in 7.0.0, and how little of that could go.
- [The plain path](plain-path.md): HTTP/1.1 and HTTP/2 without hyper, for one request.
- [What an answer costs](http2-at-the-edge.md): an HTTP/2 server of our own that does not ship, and what stops batches and HTTP/1.1.
- [Quick handshakes](handshakes.md): P-256 and X25519.
- [The tail of an answer's wait](the-tail.md): the generator, a new segment's three syncs, and paced writes.
- [The mirrors' votes](votes-of-the-mirrors.md): a switch without the ledger, and no wait for a dead gateway.
- [What a dismissal may cost](what-a-dismissal-may-cost.md): asking the mirrors before a silent gateway is dismissed.
- [Dismissing through the store](dismissing-through-the-store.md): when a lost site's gateway costs no lease.
- [Columns and lanes](columns-and-lanes.md): a batch, stage by stage, beside the prototype.
- [Idle threads](idle-threads.md): why memory grew with no leak.
- [What stops a gateway](serving-limits.md): the release beside 4.0.0, and what each layer of a request costs.
- [One list of embedders](one-list-of-embedders.md): copies that merge by union.

## Updates and erasure
- [Acknowledging after the bank](acknowledging-after-the-bank.md): why an update waits for a gateway's disk.
- [What the seeded schedules missed](what-the-schedules-missed.md): withdrawals, and stale or unstated tables.
- [Streams of batches](streams-of-batches.md): names that no restore gives out twice, and a register of erasures.
- [Claims of IDs](claims-of-ids.md): one body at one position, with no leader.
- [One writer](one-writer.md), which replaced those: three calls for a commit, and why not two.
- [Who owns the writer's role](the-writers-role.md): one task and a pure machine, in place of each request's retries.
- [One put for an entry](one-put-for-an-entry.md): the lease and the seat, entries from memory, and real Garage and SeaweedFS.
- [Catching up](catching-up.md): a rollback's backlog, busy customers, and the ten-minute pay run.
- [What a changed row waits for](a-changed-rows-waits.md): the calm path, a backlog judged in shares, and a returning gateway.
- [From a member's batch to a served row](replies-and-entries.md): asking ahead, backlogs, and repeating slow calls.
- [History outlasts a loss](history-outlasts-a-loss.md): receipts and checks from the entries that survive.
- [What a table contains](what-a-table-contains.md), and which row is served.
- [One rule for unchanged tables](one-rule-for-unchanged-tables.md): when bytes that a run has read may state a higher position.
- [One path for a repair](one-path-for-a-repair.md): where lost files and erasures go, with or without a known loss.
- [Answering over a cursor](answering-over-a-cursor.md): how an embedder tells the bank what has changed.
- [Reasons by position](reasons-by-position.md): a decision names the rows that it scored.
- [New applicants](new-applicants.md): keeping the rows of people whom the bank may yet add.
- [Fresh rows](fresh-rows.md): thousands of single submissions a second.
- [A slow store](a-slow-store.md): an entry in two calls, a switch that no request waits for, and quicker rollbacks.
- [Rows that were taken with no word of a loss](rows-taken-with-no-word-of-a-loss.md): why they are withheld, and how they are told from earlier ones.

## Operation
- [Two of three](two-of-three.md): the decision log on any two disks, and how a stream is closed.
- [A late site](a-late-site.md): answering without the far mirror, while it stays in the stream.
- [The store stands in](the-store-stands-in.md) for a late site, so that no answer rests on one.
- [The line to a mirror](the-line-to-a-mirror.md): plain TLS in place of gRPC, and what else shortened the wait.
- [Two sites](two-sites.md): a store that outlasts either, and what losing and cutting them found.
- [A decision's record](the-decision-record.md), its ID and its Parquet.
- [Look-ups in the log](look-ups-in-the-log.md): one decision among 100 million.
- [True records](true-records.md) and [true reasons](true-reasons.md): notices, repeated applications, and reasons that are not noise.
- [Backups](backups.md) of a store that keeps tidying itself.
- [Judging a snapshot](judging-a-snapshot.md): how a backup tells a lost object from one that was tidied away.
- [The decision log](decision-log.md): syncing every answer before it leaves, stating gaps, and what that costs.
- [Explaining a decision](explanations.md): members from the panels, columns from one set of slopes, and one ranked notice.
- [Naming a slow node](slow-nodes.md): what each node times, and why the shortest wait counts.
- [Slow faults](slow-faults.md): a trainer whose disk hangs, a frozen S3 server, and every run of the others.
- [Slow or overloaded](slow-or-overloaded.md): how nginx and the Python client tell the two apart.
- [Metrics, readiness and logs](observability.md): one format, and what timing each request costs.
- [A member's log of updates](update-log.md): ordering two embedders with no ledger, and what compaction may drop.
- [Once a night](once-a-night.md), through failovers and jumps of the clock.
- [Retention](retention.md): what grew with the nights, how reports are found without a listing, and 90 days of tables.
- [Application fields](application-fields.md): the loan's terms enter at the refit, and how much of their worth that keeps.
- [History](history.md): training on the past, and scoring the present.
- [A row for each loan](a-row-for-each-loan.md): which loans count, which one the towers learn from, and how true the report came.
- [Joining dated histories at the members](joining-dated-histories.md): the as-of join, beside DuckDB.
- [Which row held](which-row-held.md): periods' ends, monthly snapshots and zones.
- [Dates as ages](dates-as-ages.md): why a dated history's dates are left out, and the guess at today's month that failed.
- [Products](products.md): how the product reaches the heads, and what else uses the cut-off.
- [Notices that give a reason](notices-with-a-reason.md): the weaker test for a first code, and who holds a record.
- [A report's rows that are still updates](reports-of-updated-rows.md): what a report can know of them, and what it counts as unseen.
- [Going back to a validated model](earlier-weights.md): who keeps which weights.
- [Held-out customers](held-out-customers.md): what they cost, and how the report values a member.
- [Waiting candidates](waiting-candidates.md): what an approval serves once the nights have gone on.
- [A day's notices](daily-notices.md): who asks whom for reason codes, and what each side gives away.
- [A limit on new IDs](new-ids.md): what counts as new, the ways round it, and what it costs.
- [What a member is charged for](what-a-member-is-charged.md): repeats that are free, and the bound on a liar.
- [Gates](gates.md): why a candidate is judged after sealing and before signing, what honest nights measure, and how one waits for approval.
- [Rollbacks](rollbacks.md): why one member cannot block one.
- [The console](console.md): seeing every node without asking any, and a report behind a token.
- [Standard interfaces](interfaces.md): a document written by hand, gRPC inside the gateway's bounds, and the Python client.
- [Releases](releases.md): which may run side by side, and how they are packaged.
- [Auditing from outside](auditing-from-outside.md): a twin for an oracle, and why one audit replaced two.
- [Auditing updates from outside](auditing-updates.md): stock rows that let a twin know updated answers, and the lost row that they showed.
- [Audits on separate machines](audit-rounds.md): the record of each round, and what it found.
- [A frozen S3 server](a-frozen-s3-server.md): why no setting of Garage helps, and the relay and the race that do.
- [Calls to a bucket](calls-to-a-bucket.md): one budget for repeats, in place of the races.
- [The last attempt to break 5.0.0](the-last-attempt-to-break-it.md): every recorded run on etcd and Garage, what it found, and what it missed.
- [Operation](operation.md): one verdict for the console and `status`, which etcd to refuse, and replacing pods while sparing the last.
