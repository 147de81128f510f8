# Bugs

A review of `0014f4e`, which was release 1.0.0, found 99 bugs on real processes, and listed 49 smaller items. Each entry here says how a bug showed, what caused it, how it was fixed, which test shows it,
what an independent attempt to break the fix found, and what the fix cost. A *case* is the review's own script for a bug, and the *witness* is its checker, which records a cluster's answers while it injects faults. The README lists [the bugs that are still open](../../README.md#known-issues). The limits that entries place in the README are now on [a page of their own](../../docs/limits.md).

## What is left

These faults have been seen, and have no test:

- At 250 million customers, release 5.0.0's embedders twice found updates missing from [a busy Garage](../the-number-at-the-target.md#the-second-visit), with no fault, and put them back from their journals.
- Two of 46 `replay` alerts from 4.0.0 were gone after the upgrade, two rollbacks and a training. It did not repeat beside a control.
- Once, on a busy machine, a gateway refused for 40 s after a rollback without a member and the loss of the coordinators' disks.
- In ten minutes at 15,000 requests a second on an overloaded machine, 4.7% got no answer. Nobody has looked for another cause than the load.
- [At 250 million customers](../the-number-for-release-8.md), most waits still miss their targets. The leader's memory rose from 9.3 to 13.7 GB, and its disk came within 0.3 GB of full. Neither was traced.
- In [a pay run of ten minutes](../catching-up.md#the-pay-run), one submission waited 5.9 s. That was not traced.
- With one site cut off but still within its clients' reach, one `erase` took 23 s. That was not traced.
- If writes to the bank's store take about 10 s for both coordinators, [the lead can still move by chance](../an-unseated-leader.md#a-second-reading).
- After a pause of one of [Ceph's](../ceph.md) machines, some updates waited 9 to 14 s longer than Ceph stalled. That was not traced.
- Once, on an overloaded machine, the witness reported updates lost in restores, and a failed order (seed 71103). Its record is gone, and 25 later runs did not repeat it.

These leads were read from the code, or seen only in passing:

- A row of the bank's that is acknowledged just while a repair makes that customer's erasure again may be ended by it. The two overlap in time, so either order is allowed.
- A customer whose row a repair has left out is not doubted.
- The schedules of updates allow [a retry to be withheld](8-E80-a-slow-clock-hid-a-retry.md) on a slow clock, but do not require it.
- An intake's mistaken token shows in its log and in `doctor`, but not in `status`.
- Removing a column of dates that the model leaves out halts a `refresh`, and updates must still carry it.
- A change to MySQL that waited for a lock, and is sent again, is refused. The `order` that the error suggests would then pick the older row.
- The test of a rollback across layers allows a new `replay` on under 1% of the customers, and does not check that each is a leap.
- A node that restarts more often than hourly never aborts unfinished uploads.
- Recovery once took 79 s after a loss of power in a join of the decision log's files.
- After a backup is killed, the log of updates is not tidied until its hold has run out, and acknowledgements on S3 slow down meanwhile.
- `doctor` [can miss a full disk](7-K50-a-full-disk-that-failed-no-write.md) that holds only one or two of a SeaweedFS bucket's six volumes, since nearly every put then finds another.
- On a bucket, an idle embedder takes up to 15 s to notice a lost batch other than its newest, and 3 minutes for a pack.
- An object whose reads a proxy cuts short seven times in a row counts as damaged.
- If both voting embedders vanish just as a switch is decided, it waits until one is back, or for one lease.
- Once, stopping the gateways and the ledger together and then replacing the bank's secret left an empty stream `unvouched` for good.
- An update that is both sent and lost between two snapshots probably passes `backup`.
- After a new key, `SignedConsent::later` breaks a tie by the signature's bytes, so the bank may keep a withdrawal that no embedder can verify.
- `Told::active` ignores `is_confirmed`, so tidying or `new-customers` may briefly use a stale list after a restore.
- Three rollbacks in a row with 3 million additions took 73, 111 and 145 s on a busy machine.
- `clear-alerts --all` after 3,000 wrong rows raised 772 new replays, which needed a second clearing. 7.0.0 does the same.
- The console stays green while every call gets 400.
- A column such as 202701 for each row's month halts `train` until it is listed as `volatile`, and `grade apply` refuses it once the history has grown.
- A report lifts the alerts' thresholds by its sample alone, and once showed 1.3% alerted for a member where gateways had 0.6%.
- A withdrawal can change the view that a disputed `anomaly` is held to, so that alert may end at the customer's next record.
- The recorder still reports a few `replay` alerts that have gone (P27), once after a training and a rollback with no fault. The latest were not traced.
- A report guesses the position of a withdrawal in 7.0.0's entries, so the first one after the upgrade can count it wrongly.
- A woken gateway can say that it is ready for one ping after its dismissal, though no answer leaves.

These have no test, or have not been tried:

- The container image and the systemd units, as installed.
- Seniority in the simulator.

## Open in 8.0.0

Some are open only in part. Testers, who are models, found those marked X in 7.0.0. They found those marked T or U since, in that release or in the fixes.

- [X89](8-X89-erase-waits-after-an-orderly-restart.md). After an orderly `down` and `start`, `erase` waits for a lease.
- [X90](8-X90-nothing-is-reported-served-after-a-sites-loss.md). After a site's loss, changes were reported as served only after a lease.
- [X94](8-X94-vague-notices.md). Under the default label privacy, most notices were vague.
- [AS1](8-AS1-what-later-schedules-found.md). What the alerts' schedules found beyond their usual seeds (open in part).
- [What 7.0.0 knew of losses, and what became of each](8-O5-what-was-known-of-losses.md).
- [O11, O12 and O49](8-O11-O12-O49-what-alerts-miss.md). Alerts that are missed or needless.
- [O13](8-O13-broken-exports-were-published.md). Broken exports were published that 6.0.0 had halted (partly open).
- [O14](8-O14-a-broken-month-was-trained-on.md). A broken month of a dated history was trained on (partly open).
- [O32](8-O32-a-receipt-fails-while-a-site-is-silent.md). A receipt fails while a site is silent.
- [O40](8-O40-two-embedders-pass-the-limit-on-new-ids.md). Two embedders that are asked at once pass the limit on new IDs.
- [TC8](8-TC8-reports-leave-out-updates.md). A report left out rows that were still updates (open for the risks after a training).
- [TN1](8-TN1-a-hung-folder-after-an-entry-stops-scoring.md). A folder that hangs just after an entry stops all scoring.
- [TO2](8-TO2-moving-log-dir-after-a-crash-leaves-false-gaps.md). Moving `log_dir` after a crash leaves false gaps.
- [TR1](8-TR1-trainings-refer-honest-bands.md). Trainings refer whole bands of honest customers (mostly fixed).
- [TR11](8-TR11-a-refresh-loses-a-lifted-threshold.md). A refresh loses the threshold that updates have lifted.
- [TS4](8-TS4-a-first-backup-passes-a-log-with-a-lost-update.md). A first backup passed a log that had lost an update.
- [VL1](8-VL1-a-failed-export-passes-under-a-bound.md). A failed export passes if no update came after its files were noticed.
- [VL2](8-VL2-a-rollback-forgets-what-tables-bore-out.md). A rollback raises a `replay` on an update that tables bear out.
- [VL5](8-VL5-a-refresh-loses-the-rises-of-added-customers.md). A refresh loses a threshold that added customers' rises have lifted.
- [VQ2](8-VQ2-an-old-events-removal-revived-a-customer.md). An old event's removal from a log turned the inner order off (open in part).
- [VQ6](8-VQ6-a-pay-day-halts-if-the-amount-drifts.md). An honest pay day halts if the amount also drifts.
- [VQ7](8-VQ7-other-numeric-times-are-refused.md). `grade apply` refuses honest histories with other numeric times (open in part).
- [VQ8](8-VQ8-true-hourly-stamps-need-a-zone.md). True hourly stamps are refused for want of a zone.
- [VS4](8-VS4-a-mirror-changes-sites-without-the-ledger.md). A mirror that changes its `site` while the ledger is away stops its gateway.
- [VU1](8-VU1-an-anchored-version-under-a-charter-of-panels.md). Anchored answers stay refused under a charter that has been amended to panels.
- [VU2](8-VU2-a-new-member-makes-a-sites-loss-cost-a-lease.md). Between a member's admission and its first training, a site's loss costs a lease.
- [VZ2](8-VZ2-a-rollback-certifies-a-retracted-update.md). A rollback certifies an update that its member has taken back.
- [VZ3](8-VZ3-a-training-doubles-a-returning-customers-threshold.md). After a training, most moderate lies about a returning customer pass.

## Open before 7.0.0

Some are open only in part. Each entry says what has been tried.

- [K17](6-K17-rows-waited-after-a-switch.md). Changed rows waited for the next version's backlog.
- [K18](6-K18-a-frozen-seaweedfs-server.md). One frozen SeaweedFS server stalled all writes.
- [K28](6-K28-slow-refreshes-on-a-busy-machine.md). Refreshes of 3,000 customers took minutes (no hang found).
- [K29](6-K29-a-recorded-run-that-did-not-end.md). A recorded run did not end (not repeated).
- [K30](6-K30-late-answers-with-no-fault.md). Answers were late or refused with no explanation.
- [K46](6-K46-a-torn-draft-was-swept.md). A test lost the torn file that it looked for.
- [K46](6-K46-five-tests-on-starved-cores.md). A full store passed for `running`, and two tests had races.
- [K46](6-K46-two-tests-failed-under-load.md). Two tests failed on a busy machine.
- [K49](6-K49-small-steps-on-a-busy-machine.md). Trainings outlasted their waits on a busy machine.

## With no fix

Each entry shows why, and [the limits](../../docs/limits.md) state what happens.

- [K21](6-K21-an-erasure-lost-with-the-banks-secret.md). An erasure that is lost with the bank's secret does not count.
- [K27](6-K27-two-torn-copies-leave-a-stream-unclosed.md). A stream stays `unclosed` after two torn copies, although nothing is missing.
- [K32](6-K32-a-rollback-beside-a-hung-store.md). After a rollback, a member whose store hangs is missing.

## Fixed in 8.0.0

- [X1](8-X1-a-returning-garage-server-destroyed-objects.md). A Garage server that returned after two days destroyed finished objects.
- [X2](8-X2-a-slow-clock-turned-the-precautions-off.md). A slow clock turned off the precautions for Garage.
- [X3](8-X3-a-backup-of-an-unmounted-decision-log.md). A backup of an unmounted decision log became the snapshot that was restored.
- [X4](8-X4-a-backup-with-another-decision-log-url.md). A backup with another `decision_log_url` saved no decisions.
- [X5](8-X5-a-lost-file-of-the-served-version.md). `backup` and `restore` succeeded without a file of the served version.
- [X6](8-X6-a-changed-digit-passed-for-a-later-note.md). A changed digit in a version's record passed for a later note.
- [X7](8-X7-a-former-memberships-updates.md). `restore` sent a readmitted member to a snapshot of its former membership.
- [X8](8-X8-a-listed-erasure-was-skipped.md). A repair skipped a listed erasure once a journal had put back an earlier row.
- [X9](8-X9-first-at-was-ignored.md). A repair ignored `--first-at` once a journal had put back part of the loss.
- [X10](8-X10-an-earlier-restore-placed-the-files.md). A repair filed lost updates under an earlier restore.
- [X11](8-X11-a-merged-file-put-old-rows-back.md). A merged file put rows from before the backup over newer ones.
- [X12](8-X12-a-repair-erased-a-customer-who-was-returning.md). A repair erased customers whom the bank was adding again.
- [X13](8-X13-a-reading-outlived-a-ban.md). A stale export passed under a ban, and discarded updates once that was lifted.
- [X14](8-X14-a-failed-export-brought-back-a-withdrawn-row.md). A failed export brought back returned customers' withdrawn rows.
- [X15](8-X15-a-failed-export-after-a-halted-night.md). A failed export after a halted night discarded the day's updates.
- [X16](8-X16-a-sound-export-with-earlier-bytes-halted.md). A sound export that returned to earlier bytes halted every run.
- [X17](8-X17-an-old-folder-hid-the-new-export.md). On S3, an old folder hid the new export of the same name.
- [X18](8-X18-a-gateway-from-an-old-image.md). A gateway from an old image certified with an expelled member.
- [X19](8-X19-status-named-an-older-version.md). `status` named an older version than a client had seen.
- [X20](8-X20-a-revision-was-used-again.md). After a restore, one revision had two sets of answers.
- [X21](8-X21-an-erasure-under-the-former-key.md). An erasure under the bank's former key was ignored, though two members had it.
- [X22](8-X22-erased-rows-in-every-profile.md). Erased customers' rows were copied into every later profile.
- [X23](8-X23-a-waiting-candidate-kept-erased-data.md). A candidate that was set aside kept erased customers' data.
- [X24](8-X24-another-tables-deletion.md). A deletion from another table withdrew the customer's record.
- [X25](8-X25-order-ignored.md). Airbyte's order was ignored, and older rows were served.
- [X26](8-X26-order-by-length.md). SQL Server's positions, as pandas saves them, were sorted by their length.
- [X27](8-X27-bigquerys-old-image.md). BigQuery's old image was taken for a deletion.
- [X28](8-X28-avros-wrappers.md). Avro's wrapped cells became unknown categories.
- [X29](8-X29-dms-order.md). DMS's file with two changes of a customer was refused.
- [X30](8-X30-control-records.md). DMS's control records were taken for rows.
- [X31](8-X31-a-local-month-served-its-own-loans.md). A month stamped at local midnight served its own loans.
- [X32](8-X32-periods-that-end-at-their-last-instant.md). Periods that ended at 23:59:59.997, or with a month, lost three loans in ten.
- [X33](8-X33-summer-time-made-periods-overlap.md). Summer time made sound periods overlap.
- [X34](8-X34-rows-on-each-customers-own-day.md). Rows dated by each customer's own day reached 4% of the loans.
- [X35](8-X35-dates-were-points-on-the-calendar.md). A column of dates doubled the served risks.
- [X36](8-X36-far-dates-matured-every-loan.md). A few dates of 9999-12-31 matured every young loan.
- [X37](8-X37-quiet-months-were-dropped.md). Quiet months were dropped as typing errors.
- [X38](8-X38-the-loans-ignored-missing.md). The table of loans ignored `missing`.
- [X39](8-X39-us-dates-of-loans-were-refused.md). Dates such as 03/09/2024 were refused, though their column showed the order.
- [X40](8-X40-a-label-lost-its-loan.md). The towers lost a customer whose loan moved or left.
- [X41](8-X41-todays-table-passed-with-dates.md). Today's table passed for a history once it had dates.
- [X42](8-X42-months-in-cents-passed-as-nature.md). Three months in cents passed as the column's nature.
- [X43](8-X43-a-month-in-cents-passed-as-a-season.md). A month in cents passed as a season.
- [X44](8-X44-a-payment-holiday-halted-training.md). An honest month with empty values halted the first training.
- [X45](8-X45-changed-rows-were-read-as-the-history.md). A grader read changed rows by its history's description.
- [X46](8-X46-exposure-pooled-all-months.md). A grader's exposure pooled all months.
- [X47](8-X47-a-grader-passed-lost-values.md). A grader passed an export that had lost 40% of a column.
- [X48](8-X48-a-grader-refused-todays-table.md). A grader refused its history's own last snapshot.
- [X49](8-X49-a-new-grader-halted-the-training.md). With a history, a change of grader halted the training.
- [X50](8-X50-a-crowd-hid-declined-customers.md). A crowd of identical rows hid the replay of declined customers.
- [X51](8-X51-a-crowd-hid-a-stricter-product.md). A crowd excused customers whom a product would have declined.
- [X52](8-X52-thirty-rows-ended-ten-replays.md). A member ended its replays by lifting its threshold.
- [X53](8-X53-small-steps-rode-on-an-old-alert.md). Small steps rode on an alert that was about to age out.
- [X54](8-X54-a-clearing-accepted-later-lies.md). `clear-alerts` accepted lies that were told after it.
- [X55](8-X55-an-approved-clearing-ended-unseen-alerts.md). A clearing that was approved after a night ended alerts that nobody saw.
- [X56](8-X56-void-run-forgot-an-earlier-table.md). `void-run` forgot an earlier table for updated customers.
- [X57](8-X57-void-run-skipped-a-missing-run.md). `void-run` forgot a run that was no longer kept.
- [X58](8-X58-rows-during-void-run-kept-false-replays.md). Rows that came during `void-run` kept false replays.
- [X59](8-X59-a-restore-forgot-peaks-on-whole-disks.md). A restore of the ledger and the store forgot peaks that a disk had.
- [X60](8-X60-a-restore-ended-replays.md). A restore of the ledger and the store ended replays.
- [X61](8-X61-an-upgrade-from-backups-doubted-added-customers.md). An upgrade from backups doubted every added customer.
- [X62](8-X62-a-rollback-compared-no-old-rows.md). A rollback did not compare old rows with today's peaks.
- [X63](8-X63-a-rollback-undid-a-clearing.md). A rollback brought back cleared alerts.
- [X64](8-X64-a-withdrawal-by-update-could-not-be-cleared.md). A withdrawal by update could not be cleared.
- [X65](8-X65-a-row-that-came-back-was-a-replay.md). A record that was deleted and inserted again was a replay.
- [X66](8-X66-a-rollback-gave-new-customers-replays.md). A rollback gave yesterday's new customers lasting replays.
- [X67](8-X67-new-customers-accused-every-member.md). A night with new customers accused every member of withdrawing records.
- [X68](8-X68-records-served-by-update-counted-as-withdrawn.md). Records that were served by update counted as withdrawn.
- [X69](8-X69-a-row-that-waited-ended-no-replay.md). A true row that waited for its customer ended no replay.
- [X70](8-X70-unchanged-rows-raised-anomalies.md). Unchanged rows raised anomalies.
- [X71](8-X71-races-kept-up-an-overload.md). One stall of a store with many addresses became a lasting flood.
- [X72](8-X72-each-submission-asked-a-stalled-store.md). After one stall, each submission asked the store by itself.
- [X73](8-X73-notes-of-additions-were-put-in-turn.md). Notes of added customers were put one after another.
- [X74](8-X74-a-roster-was-fetched-twice.md). A roster was fetched twice.
- [X75](8-X75-slow-puts-had-embedders-depose-each-other.md). With slow puts, two embedders deposed each other.
- [X76](8-X76-a-returning-embedder-took-over-before-it-could-write.md). A returning embedder took over before it could write.
- [X77](8-X77-a-hung-folder-stopped-the-healthy-peer.md). One embedder's hung folder stopped erasures at its healthy peer.
- [X78](8-X78-a-large-submission-was-always-deposed.md). A large submission was never taken while embedders could not reach each other.
- [X79](8-X79-wrong-ids-drew-no-warning-after-a-takeover.md). After a takeover, rows with wrong IDs drew no warning.
- [X80](8-X80-catching-up-uses-the-quota.md). A new version's catching up used the member's quota.
- [X81](8-X81-a-pause-has-all-additions-sent-again.md). Each short pause had all additions sent again.
- [X82](8-X82-new-customers-beyond-64-mb.md). `export new-customers` failed beyond 64 MB.
- [X83](8-X83-the-only-answering-gateway-is-dismissed.md). The only gateway that could answer was dismissed.
- [X84](8-X84-a-slow-gateway-is-dismissed-again-and-again.md). A gateway on a slow line was dismissed again and again.
- [X85](8-X85-a-restart-without-the-ledger-stops-anchored-answers.md). An embedder's restart in an outage of the ledger stopped anchored answers.
- [X86](8-X86-a-switch-with-one-embedder-needs-the-ledger.md). With one embedder down, a ledger's failure in a switch stopped scoring.
- [X87](8-X87-one-lost-call-holds-erasures-up.md). One lost call held erasures up for five minutes.
- [X88](8-X88-restarts-make-a-fresh-update-overdue.md). Restarting embedders in turn made a fresh update overdue.
- [X91](8-X91-a-code-misses-its-column.md). A reason code missed its column by capitals.
- [X92](8-X92-notices-lose-their-reasons.md). Four versions later, a day's notices lost their reasons.
- [X93](8-X93-noise-is-cited.md). A member whose data is noise was cited.
- [X95](8-X95-groups-split-by-capitals.md). `review fairness` split a group by its capitals.
- [X96](8-X96-one-overridden-decline.md). One overridden decline made every decline a repaid loan.
- [X97](8-X97-one-tokens-vintages.md). `monitor --token` counted every token's loans.
- [X98](8-X98-the-report-approves-an-unlearned-product.md). The report approved a product that gateways refer.
- [X99](8-X99-a-rollback-serves-a-banned-column.md). A rollback served a banned column in silence.
- [X100](8-X100-check-faulted-a-right-404.md). `check` faulted a right 404.
- [X101](8-X101-cancelled-trainings-are-free.md). Cancelled trainings passed a spent limit.
- [X102](8-X102-new-ids-count-twice.md). After a restore, new IDs counted twice.
- [X103](8-X103-one-mistaken-token.md). One mistaken token kept every gateway from restarting.
- [X104](8-X104-a-replaced-field-is-rejected.md). Replacing an application field rejected every call.
- [X105](8-X105-v2-takes-fewer-fields.md). `/v2` took fewer fields than `/v1`.
- [X106](8-X106-an-unsendable-id-passed-for-an-outage.md). Python waited out its deadline on an ID that it could not send.
- [X107](8-X107-a-moved-schedule-runs-twice.md). Moving the schedule started a second run at once.
- [X108](8-X108-a-stores-certificate.md). `doctor` said nothing of a store's certificate.
- [C1](8-C1-the-console-was-green-beside-trouble.md). The console was green beside trouble, and misnamed refusals.
- [C2](8-C2-the-console-logged-look-ups-wrongly.md). The console logged look-ups wrongly, and hid things.
- [CI1](8-CI1-a-host-that-takes-the-processors.md). Thirty tests failed while the machine's host took its processors.
- [E80](8-E80-a-slow-clock-hid-a-retry.md). A retry that a slow clock had numbered below the loss counted as new.
- [J4 and O1](8-J4-what-a-stated-position-can-still-hide.md). What a stale export can still hide.
- [J29 and J30](8-J30-a-repeat-in-another-format.md). A returned customer's row was withheld if a repair had it in another format.
- [K12](8-K12-facts-that-came-back-after-a-run.md). Facts that came back after the next run were forgotten.
- [O15](8-O15-silent-misreadings.md). Silent misreadings that the manual called limits.
- [O16](8-O16-a-mapped-edit-passed-for-unchanged.md). A history that was edited through a shared mapping passed for unchanged.
- [O17](8-O17-an-answer-about-erasures-rested-on-a-clock.md). A writer answered about erasures by its own clock.
- [O23](8-O23-a-challenger-ignores-updates.md). `monitor --challenger` ignored updates.
- [O27](8-O27-all-gateways-freed-a-version-at-once.md). all gateways freed a version at once.
- [O31](8-O31-a-registration-lands-after-the-leave.md). A registration could land after its gateway had left.
- [O47](8-O47-no-codes-for-a-customer-who-is-counted-late.md). A customer who was refused, and counted later, got no reason codes.
- [TC1](8-TC1-an-id-form-brought-erased-customers-back.md). A new `id_form` at the bank brought erased customers back.
- [TC2](8-TC2-a-changed-id.md). An event that changed a customer's ID was taken.
- [TC3](8-TC3-one-odd-word.md). One odd word turned a file's deletions into live rows.
- [TC4](8-TC4-products-were-paired-by-position.md). `score_frame` gave rows other rows' products.
- [TC5](8-TC5-a-grader-ignored-dates.md). A grader learned dated loans from today's rows, and dropped a history's dates.
- [TC6](8-TC6-deleted-at-in-utc.md). Rows whose `deleted_at` ended in `UTC` were served.
- [TC7](8-TC7-a-rolled-back-description-stopped-updates.md). After a mistaken TOML file was rolled back, every update and erasure was refused.
- [TC9](8-TC9-prefixed-marks.md). Rows marked `dbt_is_deleted` were served.
- [TC10](8-TC10-feeds-skipped-the-test-of-range.md). A grader skipped the test of Range for feeds.
- [TC11](8-TC11-marker-and-limit.md). An empty `_temporary/` marker, and a limit that no page stated.
- [TC12](8-TC12-deleted-loans.md). Deleted loans were learned from.
- [TC13](8-TC13-dropped-rows.md). A deletion with no order, and a customer named `suma`, were dropped.
- [TD2](8-TD2-a-broader-prefix-hides-a-mistyped-name.md). A broader prefix hid a mistyped name among the reason codes.
- [TD3](8-TD3-a-third-value-splits-a-flag.md). One third value split the groups Y and yes again.
- [TD4](8-TD4-former-fields-after-a-bare-mount-point.md). A gateway that starts on a bare mount point rejects former fields.
- [TD5](8-TD5-a-refresh-after-a-restore-counts-ids-twice.md). A refresh just after a restore counted added IDs twice.
- [TD6](8-TD6-an-empty-disk-cannot-end-a-withdrawal.md). A trainer with an empty disk could not end a withdrawal that only embedders remembered.
- [TE1](8-TE1-one-mistyped-date-aged-everyone.md). One mistyped date moved every customer's ages.
- [TE2](8-TE2-local-midnights-overlap.md). Local midnights make sound periods overlap.
- [TE3](8-TE3-a-position-outranked-line-and-time.md). A log's position outranked both the line and the time.
- [TE4](8-TE4-dates-of-the-first-aged-everyone.md). An export with dates up to the 1st aged everyone by a month.
- [TE5](8-TE5-future-periods-aged-everyone.md). Periods that begin in the future moved today's month.
- [TE6](8-TE6-a-named-order-dropped-a-deletion.md). A named order dropped Debezium's deletion.
- [TE7](8-TE7-two-sound-histories-halted.md). Two sound histories halted.
- [TL2](8-TL2-a-history-of-only-dates-halts-every-run.md). A history of nothing but dates halts every run.
- [TM1](8-TM1-a-rollback-to-a-dropped-id-form-scored-erased-customers.md). A rollback to a dropped `id_form` scored erased customers.
- [TM2](8-TM2-a-night-that-halts-on-the-banks-file-leaves-no-reading.md). A night that halted on the bank's file left no reading of a member's table.
- [TM3](8-TM3-a-restore-forgets-which-bytes-were-read.md). A restore forgot which bytes were read.
- [TM4](8-TM4-the-banks-unchanged-table-made-up-for-lost-rows.md). The bank's unchanged table made up for lost rows.
- [TM5](8-TM5-refresh-and-erase-each-asked-for-the-other.md). `refresh` and `erase` each asked for the other.
- [TM6](8-TM6-an-approval-undid-an-erasure.md). An approval undid an erasure that was made while another `id_form` waited.
- [TN2](8-TN2-a-rollback-accepted-a-missing-column.md). After a rollback, `train` published over updates that it could not read.
- [TN3](8-TN3-one-burst-locked-a-token-out.md). One burst locked a token out for good.
- [TN4](8-TN4-an-expired-id-passed-for-a-loss.md). `/v1/served` called a submission lost once its ID had expired.
- [TN5](8-TN5-check-faulted-a-refusal-for-a-withdrawal.md). `check` faulted a right refusal while the bank's withdrawal waited.
- [TN6](8-TN6-a-late-note-takes-back-codes.md). A paused trainer's late note took back the day's codes.
- [TO1](8-TO1-a-version-that-the-log-names-is-used-again.md). A version's number is used again, though the surviving log names it.
- [TO3](8-TO3-start-gave-back-a-deleted-consent.md). In a trial, `start` gave back a consent that was deleted.
- [TO4](8-TO4-doctor-never-looked-at-log-dir.md). `doctor --config` passed a `log_dir` with which the node could not start.
- [TO5](8-TO5-an-unfinished-month-counted-day-by-day.md). With `matures_months = 0`, an unfinished month counted day by day.
- [TO6](8-TO6-restarts-note-every-addition-again.md). Restarts and rollbacks used up the notes of additions.
- [TO7](8-TO7-a-restore-gives-back-a-consent.md). A restore gave back a withdrawn consent.
- [TO8](8-TO8-nodes-list-one-sites-servers.md). `doctor` passed nodes that list only one site's servers.
- [TO9](8-TO9-backup-refuses-the-operators-folder.md). `backup` refused the operator's configuration.
- [TR2](8-TR2-void-run-keeps-rows-of-added-customers.md). `void-run` kept a broken table's peaks for added customers.
- [TR3](8-TR3-void-run-brings-back-a-cleared-replay.md). `void-run` brought back a replay that was cleared.
- [TR4](8-TR4-a-rollbacks-replays-cannot-be-cleared.md). `clear-alerts` made the replays that a rollback shows last.
- [TR5](8-TR5-a-rollback-and-a-refresh-undo-a-clearing.md). A rollback and a refresh undid a clearing.
- [TR6](8-TR6-a-restore-of-two-versions-lost-peaks.md). A restore that lost two runs forgot peaks, and made empty rows peaks.
- [TR7](8-TR7-an-accepted-withdrawal-makes-a-replay.md). After an accepted withdrawal, the same record was a replay.
- [TR8](8-TR8-void-run-made-an-empty-row-a-peak.md). `void-run` made an empty row a peak.
- [TR9](8-TR9-a-crowd-turns-referrals-into-approvals.md). A crowd's excuse turned referrals into approvals.
- [TR10](8-TR10-a-lagging-table-hid-an-agreement.md). A table that lagged its updates hid that a member agreed.
- [TS1](8-TS1-no-backup-of-a-readmitted-member-could-be-restored.md). No backup of a readmitted member could be restored.
- [TS2](8-TS2-x7-remains-for-a-member-readmitted-before-the-upgrade.md). X7 remained for a member that was admitted again before the upgrade.
- [TS3](8-TS3-backup-called-a-forgotten-version-lost.md). `backup` called a forgotten version lost.
- [TS5](8-TS5-restoring-the-ledger-throws-away-served-updates.md). Restoring only the ledger threw away the bank's sound entries.
- [TW1](8-TW1-a-read-never-left-a-server-that-trickled.md). A read never left a server that trickled.
- [TW2](8-TW2-erasures-hand-the-role-back-to-a-broken-embedder.md). Erasures handed the writer's role back to an embedder that could not take calls.
- [TW3](8-TW3-an-embedder-deadlocked.md). An embedder deadlocked under large submissions.
- [UC1](8-UC1-a-lost-rollback-doubted-everyone.md). A restore that lost only a rollback doubted everyone.
- [UC2](8-UC2-a-restored-candidate-hid-lost-runs.md). A candidate in the restored backup hid the loss of later runs.
- [UC3](8-UC3-a-rollback-after-a-loss-certified-replays.md). After the latest versions were lost, a rollback certified their replays.
- [UG1](8-UG1-a-gateways-lost-call-is-not-repeated.md). A gateway's lost call to a folder was not repeated.
- [UK1](8-UK1-dms-time-was-ignored.md). DMS's ordinary envelope had its time ignored.
- [UK2](8-UK2-a-grader-took-another-tables-events.md). A grader took another table's events if the feed was a folder.
- [UK3, UK7](8-UK3-periods-in-months-lost-their-last.md). Periods in months lost their last month.
- [UK4](8-UK4-a-grader-took-a-table-for-a-feed.md). A grader took a nightly table for a change feed.
- [UK5](8-UK5-a-removed-code-stayed-in-the-grader.md). A code that left today's TOML file still applied to changed rows.
- [UK6](8-UK6-a-snapshots-deletion-is-passed-over.md). A snapshot's deletion was passed over for an earlier row of that month.
- [UK8](8-UK8-a-deletion-through-a-warehouse-was-dropped.md). Debezium's deletion was dropped if it came through a warehouse's feed.
- [UK9](8-UK9-folders-named-in-utc.md). Folders that were named by local midnights in UTC served their own month's loans.
- [UK10](8-UK10-finer-clocks-were-no-order.md). Debezium's clocks in microseconds and nanoseconds gave no order.
- [UK11](8-UK11-a-nested-mark-passed-as-live.md). A deletion within a column of metadata passed as a live row.
- [UK12](8-UK12-missing-blanked-the-order.md). `missing` blanked a feed's order.
- [UK13](8-UK13-python-failed-on-ordinary-frames.md). Python's `Intake.update` failed on ordinary frames and cells.
- [UK14](8-UK14-a-misspelt-table-skipped-everything.md). A misspelt `feed.table` skipped every event in silence.
- [UL1](8-UL1-a-sighting-outranked-a-reading.md). After the upgrade, a sighting outranked 7.0.0's reading.
- [UL2](8-UL2-a-halt-advised-too-high-a-position.md). After a night with no run, the halt advised too high a position.
- [UL3](8-UL3-an-erasure-missed-the-served-id.md). An erasure by the table's ID missed the served one.
- [UL4](8-UL4-a-tables-agreement-ends-no-replay-of-an-update.md). A table's agreement ended no `replay` of an updated row.
- [UL5](8-UL5-a-lost-log-passed-for-a-new-store.md). A store that had lost its log passed for a readmitted member's.
- [UO1](8-UO1-a-backup-saved-an-abandoned-patch.md). A sound store's backup saved the patch of an abandoned history.
- [UO2](8-UO2-expired-weights-failed-every-backup.md). Letting `models/` expire failed every backup.
- [UO3](8-UO3-a-damaged-object-could-not-be-given-up.md). `--accept-losses` could not give up a damaged object.
- [UO4](8-UO4-a-restored-entry-was-deleted-again.md). The coordinator deleted a restored entry again.
- [UO5](8-UO5-restore-advised-an-abandoned-history.md). `restore` advised a snapshot of an abandoned history.
- [UR1](8-UR1-one-odd-start-turned-the-zone-check-off.md). One odd start turned off the check for local midnights.
- [UR2, UR3 and UR4](8-UR2-a-warehouses-feed-of-events.md). A warehouse's feed of another tool's events was still misread.
- [UR5](8-UR5-periods-overlapped-in-the-east.md). Sound periods still overlapped east of Greenwich.
- [UR6](8-UR6-an-honest-pay-day-halts.md). An honest pay day halted a run.
- [UR7](8-UR7-loans-have-no-check-of-their-zone.md). Loans and a grader's labels had no check of their zone.
- [UR8](8-UR8-a-grader-writes-two-rows-from-a-folder.md). A grader wrote two rows for a customer if its input was a folder.
- [UR9](8-UR9-days-between-two-codes.md). A count of days passed as a code if the table's dates had two codes.
- [UT1](8-UT1-noise-was-named-where-the-record-is-the-risk.md). Where having a record is the risk, noise columns were given as reasons.
- [UT2](8-UT2-other-answers-split-a-flag.md). An answer such as "Prefer not to say" split a flag's groups.
- [UT3](8-UT3-a-strangers-application-went-to-the-next.md). The console logged the next customer under a stranger's application.
- [UT4 and UT5](8-UT4-a-gate-rejected-a-clearing.md). Reports counted alerts that were being cleared, and withdrawals that were over.
- [UT6](8-UT6-a-second-loss-doubts-everyone.md). A second loss before any new run doubted everyone.
- [UZ1 and UZ2](8-UZ1-reports-misjudge-updated-rows.md). Reports misjudged some updated rows.
- [UZ3](8-UZ3-noise-is-named-without-label-privacy.md). With label privacy off, noise was still named where the record is the risk.
- [UZ4](8-UZ4-appended-deletions-are-still-dropped.md). Deletions that a warehouse had appended were still dropped.
- [UZ5](8-UZ5-one-odd-start-still-turns-the-zone-check-off.md). One start at an odd minute still turned off the check for local midnights.
- [V1](8-V1-a-test-did-not-wait-for-stays.md). A test removed a folder that was not yet there.
- [V2](8-V2-a-test-counted-uploads.md). A test counted uploads where it meant objects.
- [VL3](8-VL3-withdrawn-records-ended-a-replay.md). Withdrawn records ended another member's `replay`.
- [VL4](8-VL4-a-rollback-certified-a-retracted-leap.md). A rollback certified a leap that its member had taken back.
- [VP1](8-VP1-a-spare-version-filled-the-disk.md). A spare version kept a gateway's disk full.
- [VQ1](8-VQ1-an-overwritten-date-trained.md). A month whose yyyymmdd column was overwritten trained.
- [VQ3](8-VQ3-a-late-first-load-was-served.md). A first load that was appended after a deletion was served.
- [VQ4](8-VQ4-a-rehired-customer-was-withdrawn.md). A live customer was withdrawn beside a soft-deleted old row.
- [VQ5](8-VQ5-a-repeated-event-was-refused.md). An event that came twice was refused for its row IDs.
- [VR1](8-VR1-a-late-event-was-served-after-its-deletion.md). An old event that was appended after a deletion was still served.
- [VR2](8-VR2-a-reloaded-table-was-deleted.md). A reloaded table's customers were deleted if its cells said `I`.
- [VR3](8-VR3-a-rare-code-among-dates-was-refused.md). A rare code among dates was refused in the table's own rows.
- [VR4](8-VR4-job-changes-ended-a-guard.md). One night of job changes ended the guard for a sorted column.
- [VR5](8-VR5-midnights-passed-beside-two-jobs.md). Local midnights passed beside two daily jobs.
- [VR6](8-VR6-a-folders-names-settled-a-tie.md). A grader's folder settled a tie by its files' names.
- [VR7](8-VR7-a-soft-deletion-was-an-old-image.md). Snowflake's stream of a Fivetran table was refused for a soft deletion.
- [VR8](8-VR8-a-grader-passed-later-cents.md). A grader passed a month in cents that came after it was fitted.
- [VR9](8-VR9-ndjsons-last-line-did-not-count.md). NDJSON's last line no longer counted beside Snowflake's marks.
- [VS1](8-VS1-three-members-and-a-store-put-back.md). Among three members, a store that was put back let a dismissed site score an erased customer.
- [VS2](8-VS2-anchored-answers-stay-refused.md). Anchored answers stayed refused after the ledger and the other sites' mirrors had restarted.
- [VS3](8-VS3-a-lost-site-is-judged-by-an-old-registration.md). The only gateway that could answer was dismissed on the strength of an old registration.
- [VT1 to VT4. Reports guessed at rows that they could not see](8-VT1-reports-guessed-at-rows-they-could-not-see.md).
- [VT5](8-VT5-rows-that-waited-are-compared-with-no-record.md). New customers whose rows waited get replays (meant, and now documented).
- [VT6](8-VT6-a-restore-disputed-a-stand-in.md). A restore under running nodes failed on a sound backup.
- [VT7](8-VT7-a-null-took-the-record-away.md). Noise was still named where a member's cells have nulls.
- [VT8](8-VT8-lettered-groups-were-merged.md). `review fairness` merged lettered groups.
- [VZ1](8-VZ1-a-carried-lift-hid-lies.md). A threshold that was carried into the next version hid lies.
- [Y11](8-Y11-a-check-gave-up-on-one-slow-handshake.md). `decisions --check` gave up after one slow handshake with the ledger.
- [A forwarded submission that was cut short passed for a whole body](8-a-cancelled-forward-passed-for-a-whole-body.md).
- [Late answers in a pay run](8-late-answers-in-a-pay-run.md).
- [Reads of the ledger kept up their own overload](8-ledger-reads-keep-up-an-overload.md).

## Fixed in part in 6.0.0, and whole in 7.0.0

- [A35](6-A35-a-seal-ended-an-updates-anomaly.md). An `anomaly` on an update ended once the table had the same row.
- [A44](6-A44-no-coordinator-lived-through-a-switch.md). A withdrawn customer's `replay` ended if every coordinator died at a switch.
- [B50](6-B50-a-snapshot-of-an-old-store.md). A backup of a store that had gone back passed for the best.
- [E3b](6-E3b-a-table-could-not-move-on.md). A table could not move on from an update that it had once had.
- [E80](6-E80-a-retry-brought-erased-customers-back.md). A retry brought erased customers back.
- [E91](6-E91-a-file-called-newer-outranked-a-late-journal.md). A file that was called `newer` outranked later rows that a journal brought back.
- [E92](6-E92-an-update-succeeds-and-an-earlier-erasure-withholds-it.md). `update` succeeds for a row that an earlier erasure then withholds.
- [K7](6-K7-batches-missing-from-a-busy-garage.md). Batches went missing from a busy Garage.

## Fixed in 7.0.0

Testers (models) found most of these in 6.0.0, on real processes.

- [A35](7-A35-a-new-norm-ended-an-anomaly.md). A new norm ended an update's `anomaly`.
- [A44](7-A44-facts-went-with-their-version.md). A withdrawn customer's `replay` went with its version.
- [A61](6-A61-a-backlog-gave-added-customers-a-replay.md). A backlog gave added customers a `replay`.
- [A70](7-A70-a-lagging-gateway-at-a-rollback.md). A lagging gateway was thought to serve a rollback without its alerts.
- [A71](7-A71-an-alert-came-one-entry-late.md). An alert reached the next version one entry late.
- [K31](6-K31-a-slow-ledger-stopped-the-coordinators.md). A slow ledger stopped the coordinators, and a switch.
- [S40](6-S40-garage-walks-deleted-names.md). Updates on Garage slowed down with every recent commit.
- [B50](7-B50-a-snapshot-that-lacks-updates.md). `restore` picked a snapshot that lacked updates.
- [E3b](7-E3b-no-row-moves-on.md). A stale export could pass for one that had moved on.
- [E80](7-E80-a-retry-with-no-word-of-the-loss.md). A retry that was stored before any word of the loss counted as new.
- [E91b](7-E91b-a-file-that-was-saved-again.md). A repair took a file that had been saved again for a lost one.
- [J1](7-J1-a-rollback-forgot-a-risky-table.md). A rollback past a risky table ended the replays that followed.
- [J2](7-J2-a-lost-shard-ended-replays.md). A lost shard of the alert history ended replays.
- [J3](7-J3-an-honest-training-was-told-to-roll-back.md). An honest training was told to roll back.
- [J4](7-J4-last-nights-bytes-under-tonights-position.md). Last night's bytes under tonight's position discarded the day's updates.
- [J5](7-J5-erase-ignored-the-id-form.md). `erase` ignored the bank's `id_form`.
- [J6 and E92](7-J6-a-served-row-was-then-withheld.md). A row was reported as served, and then withheld.
- [J7](7-J7-a-true-position-beyond-the-loss.md). A repair refused a true position beyond the noticed loss.
- [J8](7-J8-a-pipe-that-brought-nothing.md). The manual's pipeline succeeded after its grader had failed to start.
- [J9](7-J9-garage-acknowledged-puts-to-full-disks.md). Garage acknowledged puts to full disks, and scoring stopped.
- [J10](7-J10-a-backup-missed-the-logs-own-bucket.md). A backup missed the decision log's own bucket.
- [J10](7-J10-a-versioned-bucket-kept-erased-data.md). The write-once bucket that we advised kept erased data, and slowed every update.
- [J11](7-J11-a-unit-that-changes-in-some-rows.md). A unit that changed in some rows was published.
- [J12](7-J12-an-export-that-is-cut-short.md). An export that was cut short was published.
- [J13](7-J13-a-broken-history.md). A history that was cut short, or was a copy of today's table, was trained on.
- [J14](7-J14-a-new-month-halted-as-shuffled.md). A new month of usage halted as shuffled.
- [J15](7-J15-a-month-to-date-column.md). A month-to-date column halted every night.
- [J16](7-J16-an-exports-own-time-stamp.md). An export's own time stamp halted every night.
- [J17](7-J17-codes-counted-as-the-best-score.md). Codes such as 9999 for "no score" counted as the best score.
- [J18](7-J18-old-images-were-served.md). A change feed's old images and deletions were served as live rows.
- [J19](7-J19-python-kept-warnings-to-itself.md). Python's `Intake` kept its warnings to itself.
- [J20](7-J20-oracles-ids-were-refused.md). Oracle's whole-number IDs were refused.
- [J21](7-J21-mainframes-cells-became-categories.md). Mainframes' time stamps and signs became categories.
- [J22](7-J22-envelopes-and-nan-were-refused.md). Debezium's envelopes and `NaN` were refused for the wrong reason.
- [J23](7-J23-a-challenger-saw-the-outcome.md). A challenger was judged on rows that showed the outcome.
- [J24](7-J24-a-renewed-etcd-certificate-was-ignored.md). A renewed certificate for etcd was ignored.
- [J25](7-J25-etcd-filled-unwarned.md). Etcd filled with no warning, and releases with stale reads passed.
- [J26](7-J26-no-pod-was-replaced-while-replica-0-was-down.md). No pod was replaced while replica 0 was down.
- [J27](7-J27-rules-were-silent-when-pods-vanished.md). Alert rules were silent when pods vanished or were new.
- [J28](7-J28-a-second-secret-ended-receipts.md). A second new secret ended a kept version's receipts.
- [J29](7-J29-a-repair-withheld-a-return-in-silence.md). A repair withheld a returned customer in silence.
- [J30](7-J30-a-needless-repair-made-a-customer-unknown.md). A needless repair made a returned customer unknown.
- [J31](7-J31-check-trusted-an-old-ledger.md). `check` trusted an old ledger.
- [K7](7-K7-a-plain-put-could-take-an-object.md). A plain put could still take an object from Garage.
- [K50](7-K50-a-full-disk-that-failed-no-write.md). A test filled a disk that failed no write.
- [K51](7-K51-a-watchdog-outlived-its-server.md). SeaweedFS's watchdog outlived its server.
- [S50](7-S50-copies-went-on-the-stores-first-word.md). Nodes dropped their copies on the store's first word.
- [S51](7-S51-retries-slowed-the-commits-that-they-waited-for.md). Retries slowed the commits that they waited for.
- [T80b](7-T80b-an-id-lost-a-zero-beside-plain-integers.md). `2.71` updated customer 271 if the table wrote plain integers.
- [The console](7-console-a-slash-scored-another-customer.md). The console scored another customer, and hid outages.
- [Calls that waited for a connection](7-calls-that-waited-for-a-connection.md). A member was named for calls that had never been sent to it.
- [A lead](7-lead-an-overdue-withdrawal-was-scored.md). An overdue withdrawal of the bank's was answered as `degraded`.

## Fixed in 6.0.0

Testers (models) found most of these in 5.0.0, on real processes. Their numbers begin again, so their files begin with `6-`. If an older entry's tests have been replaced, its last line names their *heirs*. [Some leads](6-leads-that-needed-no-fix.md) needed no fix.

- [A2](6-A2-a-replaced-row-came-back-after-an-erasure.md). A withdrawn or replaced row came back after an erasure and a return.
- [A3](6-A3-lifting-a-threshold-ends-replays.md). A few updates towards decline ended `replay` alerts.
- [A20](6-A20-a-rollback-lost-a-replay-that-a-later-table-had-ended.md). A rollback lost a `replay` that a later table had ended.
- [A21](6-A21-a-rollback-brought-customers-back-without-their-replay.md). A rollback brought customers back without their `replay`.
- [A30](6-A30-a-lie-across-a-gap.md). A leap across a version that lacks the customer raises no alert.
- [A31](6-A31-a-withheld-row-ended-a-replay.md). A member ended a `replay` by leaving an added customer out for two nights.
- [A32](6-A32-a-risky-table-after-a-clearing.md). After a clearing, a table's risky row set no peak.
- [A33](6-A33-a-customer-added-while-a-candidate-waits.md). A customer who was added while a candidate waited leapt with no `replay`.
- [A34](6-A34-a-new-leap-took-an-old-age.md). A new leap took the age of an alert that was taken back.
- [A36](6-A36-a-rollback-from-a-lost-version.md). A rollback from a lost version ends a `replay`.
- [A37](6-A37-a-replay-ended-one-version-early.md). A `replay` ended one version early if the table lacked the latest update.
- [A38](6-A38-an-unchanged-row-lost-its-excuse.md). An unchanged row that was sent again got a `replay`.
- [A39](6-A39-a-leap-made-again-could-not-be-cleared.md). A leap that was made again could neither be cleared nor age.
- [A40](6-A40-a-lost-history-took-older-leavers-along.md). A run that passed over a lost version forgot absent customers.
- [A41](6-A41-a-peak-outlived-an-erasure-under-release-4.md). A peak outlived its customer's erasure in a version from 4.0.0.
- [A42](6-A42-an-anomaly-was-owed-to-nobody.md). An update's `anomaly` ended if its member missed a rollback, or its entries were lost.
- [A43](6-A43-a-withdrawn-newcomers-peak.md). A customer who was added and withdrawn while a candidate waited could leap with no alert.
- [A50](6-A50-an-anomaly-did-not-wait-for-an-absent-customer.md). An update's `anomaly` ended if the bank's table lacked its customer for a night.
- [A51](6-A51-a-clearing-left-an-updates-anomaly.md). A clearing did not end an update's `anomaly`.
- [A60](6-A60-a-later-lift-hid-a-leap-that-was-sent-again.md). A rollback or a restore ended `replay` alerts, once the member had lifted its threshold.
- [B1](6-B1-a-backup-lacked-answered-decisions.md). A backup lacked decisions that were answered before it began.
- [B2](6-B2-receipts-after-the-upgrade.md). The upgrade from 4.0.0 lost the receipts of updated customers.
- [B3](6-B3-a-damaged-file-over-a-sound-one.md). `restore` put a damaged file over a sound one.
- [B4](6-B4-an-older-snapshots-notes.md). Restoring the newest snapshot kept an older one's notes.
- [B5](6-B5-a-backup-of-a-bare-mount-point.md). A backup of an unmounted store became the newest snapshot.
- [B6](6-B6-receipts-after-a-restore.md). A restore of the bank's store ended the receipts of earlier decisions.
- [B7](6-B7-a-lost-note-stopped-scoring.md). The bank's own note passed for a lost update, and all scoring stopped.
- [B8](6-B8-a-backup-paused-a-training-for-good.md). A backup during a training could pause it for good.
- [B9](6-B9-another-consortiums-backup.md). `restore` took another consortium's backup.
- [B20](6-B20-a-hold-undid-restore-ledger.md). A backup's hold undid a step of `repair restore-ledger`.
- [B21](6-B21-a-stray-file-stopped-every-backup.md). A stray file stopped every backup.
- [B22](6-B22-backups-of-a-training-stopped-scoring.md). Backups made during a training restored to a consortium that refused everything.
- [B23](6-B23-reasons-for-a-return-after-the-upgrade.md). After the upgrade, `reasons` said that a member was missing for a returned customer.
- [B24](6-B24-a-backup-just-after-a-restore.md). A backup within a minute of a restore failed.
- [B40](6-B40-a-run-of-release-4-blamed-the-store.md). A run that 4.0.0 had begun said falsely that the store had lost its labels.
- [B41](6-B41-a-backup-of-a-half-restored-store.md). A backup of a half-restored store became the newest snapshot.
- [B51](6-B51-a-restore-put-back-a-note.md). `restore` put an older note over one that a node had just written.
- [B52](6-B52-a-backup-left-out-hidden-objects.md). A backup left out objects that were hidden for a moment.
- [B53](6-B53-a-restore-lost-its-backup.md). A restore whose backup went away passed for finished.
- [C2](6-C2-a-decimal-id-went-to-another-customer.md). A `Decimal` ID updated another customer.
- [C3](6-C3-plain-http-went-to-a-web-proxy.md). Raw rows and tokens went to a web proxy in the clear.
- [C4](6-C4-nginx-passes-on-refused-batches.md). nginx passed on batches that a cut-off gateway refused.
- [C5](6-C5-gateway-that-degrades-everything.md). Clients stayed on a gateway that had lost its line to one member.
- [C6](6-C6-nginx-holds-inference-calls.md). nginx held inference calls for 15 s at a paused gateway.
- [C7](6-C7-python-gave-up-before-a-lease-ended.md). Python's `Intake` gave up before a dead gateway's lease ended.
- [C8](6-C8-python-took-a-withheld-row-for-served.md). Python's `update` gave a revision for a withheld row.
- [C9](6-C9-waiting-erasure-fails-inference-call.md). One waiting erasure failed a whole inference call.
- [C10](6-C10-plain-http-to-another-machine.md). The commands sent tokens and rows to another machine in the clear.
- [C11](6-C11-nginx-writes-chunked-batch.md). nginx wrote a chunked batch to its disk.
- [C12](6-C12-repeat-taken-for-empty.md). A repeated update was taken for an empty one.
- [C13](6-C13-gateway-that-refuses-everything.md). Clients stayed on a gateway that refused everything with 429.
- [C14](6-C14-slow-uploads-stop-erasures.md). Two slow uploads stopped erasures.
- [C15](6-C15-streamed-submissions-deadlock.md). Streamed submissions on one connection stalled each other.
- [C16](6-C16-busy-tokens-take-all-buffers.md). Busy tokens took all of a gateway's buffers.
- [C20](6-C20-python-erased-a-frames-column-names.md). Python erased a frame's column names.
- [C30](6-C30-each-spelling-of-bearer-had-a-share.md). nginx gave a token one share for each spelling of `Bearer`.
- [C50](6-C50-abandoned-submissions-stayed-in-memory.md). An embedder whose disk hung kept every abandoned submission in memory.
- [C60](6-C60-cancelled-calls-closed-a-connection.md). Cancelled calls closed an HTTP/2 connection.
- [C61](6-C61-waiting-submissions-kept-decoded-rows.md). Waiting submissions kept their decoded rows.
- [E1](6-E1-a-second-return-lost-members-rows.md). A customer who had once been erased lost the members' rows on coming back a second time.
- [E2](6-E2-rollback-ends-replays-of-new-customers.md). A rollback ended the `replay` of a customer whom its version lacked.
- [E3](6-E3-a-stale-export-discarded-updates.md). A stale export with a fresh date discarded acknowledged updates.
- [E4](6-E4-withdrawal-by-the-bank-ends-a-replay.md). The bank's delete and insert of a customer ended a `replay`.
- [E5](6-E5-withdrawals-took-room-uncounted.md). Withdrawing a bulk load stopped the bank's updates and erasures.
- [E6](6-E6-a-withdrawal-kept-an-erased-id.md). The bank's `__deleted` after an erasure kept the ID for good.
- [E7](6-E7-candidates-book-lists-the-erased.md). A candidate's book listed erased customers.
- [E8](6-E8-refresh-forgets-who-withdrew-a-record.md). A refresh forgot who had withdrawn an added customer's record.
- [E9](6-E9-a-damaged-mark.md). A damaged mark let an old table lose an update.
- [E10](6-E10-a-repaired-file-from-before-the-gap.md). A repair served a row from before an erasure.
- [E11](6-E11-a-guessed-position-in-a-repair.md). The repair advised a made-up position, and then believed it.
- [E12](6-E12-a-gap-that-closes-during-a-repair.md). A journal that returned during a repair was outranked by older files.
- [E13](6-E13-a-stray-replay-returns-after-a-rollback.md). A `replay` that only a broken table raised returns after a rollback.
- [E14](6-E14-a-pack-that-came-back-unseen.md). An embedder reported a loss that its peer had put back.
- [E20](6-E20-an-unread-journal-was-deleted.md). A journal that could not be read for a moment was deleted.
- [E21](6-E21-an-older-file-outranked-a-later-one.md). A file that was called `older` outranked a later one that was never lost.
- [E30](6-E30-a-repair-took-a-revision-for-a-position.md). A repair took a revision for a position.
- [E31](6-E31-an-undated-file-outranked-a-later-row.md). A repaired file with no position outranked a later row that was never lost.
- [E50](6-E50-an-erasure-stalled-the-banks-updates.md). Erasing a much-updated customer stalled the bank's updates.
- [E60](6-E60-a-second-copy-of-an-erasure-ended-a-return.md). A second copy of an erasure ended a return.
- [E61](6-E61-a-crash-held-a-versions-room.md). A crash during a large addition held a version's room.
- [E70](6-E70-a-reading-outlasted-its-description.md). What was found of a table outlasted its description.
- [E90](6-E90-a-refused-repair-outranked-the-corrected-one.md). A repair that was refused left rows that outranked the corrected one.
- [E93](6-E93-a-hang-up-freed-room-during-the-write.md). A caller that hung up freed its room while its batch was being written.
- [E94](6-E94-unserved-rows-stalled-the-tidying.md). One customer's many unserved rows stalled a member's updates.
- [F1](6-F1-first-history-waives-the-gates.md). The first history waived every gate that compares.
- [F2](6-F2-other-customers-waive-the-auc-gate.md). A history of other customers waived `max_auc_drop`.
- [F3](6-F3-new-customers-count-as-unchanged.md). `max_changed_actions` counted new customers as unchanged.
- [F4](6-F4-gate-invents-swaps.md). `max_changed_actions` rejected a refresh that changed nothing.
- [F5](6-F5-new-application-field-is-not-logged.md). A new application field was not logged, so the gate blocked the change.
- [F6](6-F6-one-failed-training-made-every-night-train.md). One rejected training made every later night train towers.
- [F7](6-F7-one-tokens-share-is-cut.md). One token's share of changed actions was cut by three standard errors.
- [F8](6-F8-an-approved-clearing-cleared-nothing.md). A clearing of alerts that was approved after a night cleared nothing.
- [F9](6-F9-anchored-notice-blames-the-bank.md). An anchored notice blamed the bank, whose data had helped.
- [F10](6-F10-members-heard-of-declines-that-did-not-name-them.md). Members heard of declines whose notices did not name them.
- [F11](6-F11-history-gives-strangers-alerts.md). With a history, the report gave customers strangers' alerts.
- [F12](6-F12-disclosure-counts-only-the-last-seal.md). `disclosure` counted only the last seal of each set of towers.
- [F13](6-F13-review-of-members-counted-repeats.md). `review members` counted repeats and the operator's look-ups.
- [F14](6-F14-candidates-book-lacks-a-returned-customer.md). A candidate's book lacked a customer who had returned before it was made.
- [F15](6-F15-reasons-overstated-a-fall.md). `reasons` overstated how far a risk would fall, and a decline's notice could have no reason.
- [F16](6-F16-a-lower-limit-took-codes-back.md). Lowering `daily_limit` took back codes that had been released.
- [F17](6-F17-audit-omits-a-rollbacks-run.md). A member's `audit` omitted a rollback's run.
- [F18](6-F18-withdrawn-customers-were-listed.md). A candidate's book and `export customers` listed a withdrawn customer.
- [F30](6-F30-the-swap-set-used-a-forbidden-cutoff.md). The swap set used a cut-off that the candidate's charter forbids.
- [F31](6-F31-a-book-listed-a-customer-whom-no-version-knew.md). A candidate's book listed a withdrawn customer whom no served version knew.
- [F40](6-F40-a-refresh-cancelled-an-amendments-training.md). A refresh cancelled the training that an amendment causes.
- [F50](6-F50-one-tokens-newcomers-hid-anothers.md). One token's added applicants watered down another's.
- [F60](6-F60-gates-compared-other-loans.md). Once a history was gone, the gates compared answers for other loans.
- [H1](6-H1-one-mirror-counted-as-two-disks.md). One mirror under two addresses counted as two disks.
- [H2](6-H2-a-damaged-file-was-never-sent-again.md). A damaged file of decisions was never replaced from the nodes' copies.
- [H3](6-H3-slow-reads-stopped-scoring.md). A store that was slow to read stopped scoring.
- [H4](6-H4-a-hung-store-took-every-thread.md). A hung folder store took every thread.
- [H6](6-H6-a-power-cut-at-a-new-segment.md). A loss of power at a new segment left a stream `unclosed`.
- [K1](6-K1-a-lost-site-took-answered-decisions.md). A lost site took answered decisions while the far mirror was late or away.
- [K1b](6-K1b-a-lost-site-made-answers-late.md). After K1's fix, a lost site cost most answers.
- [K2](6-K2-that-loss-could-be-silent.md). The loss of a site could be silent, and the model allowed a false gap.
- [K3](6-K3-a-put-cut-short-is-no-loss.md). A leader that died in a put caused a false loss.
- [K4](6-K4-a-repair-took-one-erasure-for-another.md). A repair served a row from between two lost erasures.
- [K5](6-K5-ended-or-served.md). A test could not tell an ended row from a served one.
- [K6](6-K6-a-loss-while-the-gateways-are-away.md). An update that no gateway has heard of is lost in silence.
- [K8](6-K8-a-switch-that-nobody-finished.md). A gateway refused after every coordinator had died in a switch.
- [K9](6-K9-check-after-a-loss.md). `check` faulted right answers after the bank's store was put back.
- [K10](6-K10-limits-that-followed-a-failure.md). The limits on updates that were written after a failing run.
- [K11](6-K11-two-bodies-under-one-id.md). Two bodies under one ID both applied.
- [K12](6-K12-lost-peaks-end-a-replay.md). A `replay` ends if the bank's store and every coordinator's disk lose its peak.
- [K13](6-K13-a-repair-loses-a-return.md). A repair that is given everything still loses a customer's return.
- [K14](6-K14-the-witness-misread-a-stand-in.md). The witness took a missing member's stand-in for a stale row.
- [K15](6-K15-a-fast-clock-passed-an-erased-row.md). A fast clock brought back a row from before an erasure.
- [K16](6-K16-the-relays-false-alarms.md). The relay cut off live servers on a saturated disk.
- [K20](6-K20-bugs-that-had-lost-their-tests.md). Past bugs had lost their tests, and others' had been changed.
- [K22](6-K22-a-folder-out-of-listings.md). A folder may stay out of SeaweedFS's listings.
- [K23](6-K23-a-table-left-out-an-updated-customer.md). A table that left a customer out dropped their update.
- [K24](6-K24-a-half-written-batch-is-served.md). A batch whose put never ended can be served, and then vanish.
- [K24](6-K24-a-proxys-page-passed-for-a-put.md). A proxy's page passed for a put.
- [K25](6-K25-restore-takes-a-run-from-the-audit.md). A restore took a signed run from a member's `audit`.
- [K26](6-K26-never-made-dates-of-amounts-and-slow-drift-passed.md). Amounts became dates, and a slow change of unit passed.
- [K33](6-K33-a-trainer-that-answers-only-pings.md). A trainer that answered only pings kept its seat.
- [K34](6-K34-a-lone-trainer-held-its-table-twice.md). A trainer without workers held its table on disk twice.
- [K37](6-K37-a-whole-stream-can-be-forged.md). Whoever can write to the bank's store can add a whole stream.
- [K37b](6-K37b-a-late-restore-was-left-out.md). True decisions from a late restore were left out, and two readers took forged ones.
- [K38](6-K38-an-older-charter-passed-for-the-newest.md). A node took an older charter than it had run under.
- [K39](6-K39-one-token-filled-the-logs-disk.md). One token could fill the log's disk, and stop every other.
- [K44](6-K44-garages-syncs-were-off-in-a-test.md). The test of two sites turned Garage's syncs off.
- [K47](6-K47-a-trial-lost-its-ports.md). A trial whose nodes were all down lost its ports to another.
- [K48](6-K48-three-fixes-without-a-proven-cause.md). Three fixes without a proven cause.
- [K51](6-K51-two-checks-had-been-loosened.md). Two checks had been loosened along with fixes.
- [R65](6-R65-an-entry-from-a-lost-record.md). No full answer for three minutes after the ledger and the bank's store were put back.
- [R66](6-R66-new-secret-after-a-restore.md). After a restore and a new secret, the bank could neither train nor repair.
- [S30](6-S30-a-returned-site-had-no-copy.md). A site that `start` had brought back had no copy of what it had missed.
- [S30b](6-S30b-start-never-ended-under-a-feed.md). `start` never ended under a steady feed.
- [T1](6-T1-a-dotted-id-went-to-another-customer.md). An update with a dotted ID went to another customer.
- [T2](6-T2-bare-numbers-among-dates.md). Bare numbers among dates, and dates among numbers, were published.
- [T3](6-T3-the-next-version-misread-an-update.md). The next version misread an acknowledged update.
- [T4](6-T4-ndjson-guessed-a-point.md). NDJSON gave its strings a decimal point.
- [T5](6-T5-a-point-between-commas-was-guessed.md). Between commas, `1.250` was guessed.
- [T6](6-T6-utf8-was-garbled-past-64-kb.md). An export that had moved to UTF-8 was garbled.
- [T7](6-T7-a-deletion-passed-for-a-row-of-nulls.md). The bank's deletion of a customer with no values was undone by the next night.
- [T8](6-T8-a-grader-lost-the-description.md). The pipe through a grader lost the description.
- [T9](6-T9-one-bare-zero-among-percentages.md). One bare `0` turned off the guard on percentages.
- [T10](6-T10-a-members-own-customer-id.md). A member's own `customer_id` was taken for the consortium's.
- [T11](6-T11-a-description-missed-parquets-strings.md). `csv.dates` did not reach Parquet's strings.
- [T12](6-T12-deleted-rows-were-not-left-out.md). Deleted rows were not left out.
- [T13](6-T13-a-grader-could-not-pass-on-a-feed.md). A grader could not pass on a change feed.
- [T14](6-T14-a-file-outranked-its-folder.md). A column in a file outranked its folder.
- [T15](6-T15-a-feature-named-default.md). A feature named `default` was dropped in silence.
- [T16](6-T16-an-empty-submission-was-an-error.md). An empty submission was an error.
- [T17](6-T17-a-table-was-refused-in-one-order.md). A sound table was refused in one order of its rows.
- [T18](6-T18-a-history-in-another-unit.md). A history in another unit was published.
- [T19](6-T19-a-renamed-column-proved-an-update.md). A stale export with a renamed column passed as containing an update.
- [T20](6-T20-days-pass-for-codes.md). Dates as days before 1997 passed for codes.
- [T30](6-T30-a-float-id-went-to-another-customer.md). The JSON number `4711.0` updated customer 47110.
- [T31](6-T31-thousands-in-a-column-of-cents.md). In a column of cents, `5.700` was served as 5.7.
- [T32](6-T32-a-grader-took-renamed-categories.md). Behind a grader, renamed categories were published.
- [T50](6-T50-a-feeds-placeholder-was-a-value.md). Debezium's placeholder was taken for a value.
- [T51](6-T51-a-column-with-no-name-vanished.md). A column with no name vanished in silence.
- [T52](6-T52-a-rare-yes-drew-no-warning.md). A rare `Y` was scored like `N`, with no warning.
- [T53](6-T53-a-json-arrays-error.md). A JSON array got a misleading error.
- [T54](6-T54-a-sound-gbk-file-was-refused.md). A sound file in GBK was refused.
- [T55](6-T55-a-code-among-percentages.md). The code `-99.9` was refused among percentages.
- [T56](6-T56-a-grader-refused-alike-customers.md). A grader refused an update of 1,000 customers who were alike. It still does, since the fix weakened a promise.
- [T57](6-T57-a-grader-passed-booleans-that-were-all-false.md). A grader passed booleans that had all turned `false`.
- [T58](6-T58-score-frame-dropped-an-index.md). `score_frame` dropped an index of `application_id`.
- [T59](6-T59-a-count-in-another-unit-passed-a-grader.md). A count in another unit passed a grader.
- [T60](6-T60-a-grader-refused-a-new-label.md). A grader refused a new name in a column that it does not use.
- [T70](6-T70-a-grader-passed-a-column-that-was-stuck.md). A grader passed a flag or a count that was stuck at one value.
- [T80](6-T80-an-id-that-had-lost-a-zero.md). In CSV, `2.71` updated customer 271 in place of 2710.
- [T81](6-T81-a-grader-took-the-placeholder.md). A grader took Debezium's placeholder for a value in CSV and Parquet.
- [U40 again](6-U40-a-late-journal-erased-a-return-again.md). A late journal erases a customer whom the bank has added since the repair.
- [U56 again](6-U56-a-late-put-made-an-update-fresh-again.md). A put that is answered late makes an overdue update fresh.
- [U88 again](6-U88-a-cache-outlived-a-thinning.md). A standby can serve a dropped row for 10 s.
- [V50](6-V50-an-etcd-that-can-fork.md). An etcd that can fork was accepted in silence.
- [W1](6-W1-a-trainer-on-an-empty-store.md). A trainer on an empty store signed a version, and skipped the check of its data.
- [W2](6-W2-an-unreadable-table-beside-a-standby.md). One trainer's unreadable table halted every run.
- [W3](6-W3-workers-cut-from-each-other.md). Workers that could not reach each other stalled the run.
- [W4](6-W4-the-limit-on-exposure-missed-columns.md). Banning a column doubled what a grade told of it.
- [W5](6-W5-codes-for-raw-columns-after-grading.md). A member that graded still released codes for raw columns.
- [W6](6-W6-a-worker-had-sound-shards-deleted.md). A worker that could not see the store had sound shards deleted.
- [W7](6-W7-a-training-beyond-the-limit.md). A training beyond the yearly limit was not halted.
- [W8](6-W8-a-crash-spent-the-last-training.md). One crash halted the last allowed training.
- [W9](6-W9-errors-showed-the-bank-a-secret-and-a-cell.md). A member's errors showed the bank a secret and a cell.
- [W10](6-W10-embedders-ignored-a-withdrawn-consent.md). Embedders went on embedding raw rows after the consent was withdrawn.
- [W20](6-W20-a-damaged-count-waived-a-check.md). A damaged count waived the check of the labels.
- [W30](6-W30-a-standby-undid-a-withdrawal.md). A standby's restart undid another trainer's withdrawal of consent.
- [W31](6-W31-withheld-rows-were-never-sent.md). Rows that were withheld stayed so after the consent returned.
- [W32](6-W32-charters-and-keys-were-not-synced.md). Charters, signatures and keys were written without a sync.
- [W33](6-W33-a-worker-wrote-under-its-mount-point.md). A bank's worker wrote under its bare mount point.
- [W34](6-W34-a-run-waited-for-an-unfit-standby.md). A run waited for good for a standby that would never lead.
- [W40](6-W40-unlimited-trainings-did-not-count.md). Trainings under `"unlimited"` counted as none.

## Updates and restores
- [U1](U1-forked-log.md). After a store was put back, the log forked, and a repair was silently lost.
- [U2](U2-sweep-of-an-emptied-store.md). A sweep deleted acknowledged updates when the store listed no manifest.
- [U3](U3-resent-erasure-dropped.md). A resent erasure was acknowledged from memory, although the store had lost it.
- [U4](U4-unserved-update-lost-in-silence.md). A restore silently lost an update that was durable but not yet served.
- [U5](U5-a-restore-of-the-banks-site-forgot-erasures.md). A restore of the bank's whole site forgot erasures.
- [U6](U6-repair-never-ends.md). If the bank could not give its changes under the served version, scoring never came back.
- [U7](U7-served-was-said-too-soon.md). "Served" was said too soon.
- [U8](U8-repair-overwrites-newer-rows.md). The repair brought erased customers back, and overwrote newer rows.
- [U9, U10 and R8](U9-U10-R8-what-a-repair-left-out.md). A repair gave up erasures, IDs and returns that only the store had held.
- [U10](U10-a-retry-whose-id-is-lost.md). With every journal lost, a retry of a lost submission undid a later erasure.
- [U11](U11-repair-hides-later-loss.md). Any repair hid every later loss of an older object.
- [U12](U12-large-repair-served-early.md). A large repair was served before its last rows.
- [U13](U13-added-customers-without-members-rows.md). Added customers were scored without members' rows, and nobody was named.
- [U14](U14-gateways-that-outlived-a-restore-took-no-updates.md). Gateways that outlived a restore took no more updates.
- [U15](U15-two-rows-stopped-all-scoring.md). With no coordinator, two rows stopped the scoring of everyone.
- [U16](U16-a-retired-embedder-had-a-say.md). After an embedder was replaced, an outage of its member's store made that member missing.
- [U17](U17-rows-from-before-an-erasure.md). A customer who was added again got the members' rows from before the erasure.
- [U18](U18-a-new-version-waits-for-a-lost-row.md). A new version waits at an open loss if the bank adds anyone.
- [U19](U19-a-damaged-entry-lowered-the-floors.md). With an old ledger, a damaged newest entry lowered the floors.
- [U20](U20-a-sweep-before-the-bank-caught-up.md). A sweep could take an added customer for a stranger.
- [U21](U21-receipts-failed-on-a-lost-entry.md). Receipts failed for as long as nobody else noticed a lost entry.
- [U22](U22-check-keeps-every-revision.md). `tribunal check` keeps every revision, and can be slow.
- [U23](U23-a-retry-while-its-journal-is-away.md). A retry was applied again while the only journal with its ID was away.
- [U24](U24-a-row-after-an-erasure-was-swept.md). A member's row that was acknowledged just after an erasure was swept away.
- [U25](U25-an-update-was-read-by-another-id.md). An update that lacked the table's ID column was applied to other customers.
- [U26](U26-a-late-repair-outranked-a-newer-table.md). A late repair undid a later update, once a table had taken that one's place.
- [U27](U27-a-backup-that-a-sweep-overtook.md). A backup lacked updates that were acknowledged before it began.
- [U28](U28-a-backup-in-an-emptied-store-was-thrown-away.md). A sound backup that was copied back under running embedders was ignored, and deleted.
- [U29](U29-a-returning-journal-outranked-a-newer-table.md). A journal that returned after a repair put its old row over the served table's newer one.
- [U30](U30-a-wait-was-counted-from-the-first-sighting.md). An embedder that had been cut off from its store gave an update a second minute to wait.
- [U31](U31-an-embedder-that-was-struck-off-lost-its-say.md). An embedder that was struck off while it was cut off lost its say, and its update waited behind certified answers.
- [U32](U32-added-customers-stopped-the-backlog.md). Once the bank had added about 113 customers, two rows stopped all scoring again.
- [U33](U33-an-update-that-was-put-back-waited-again.md). An overdue update that a journal put back was given a second minute to wait.
- [U34](U34-a-listed-erasure-was-scored-again.md). A customer whose overdue erasure was listed was scored again once the bank was missing.
- [U35](U35-a-new-gateway-knows-no-retired-embedder.md). A gateway that had just started did not allow for an embedder that retired before.
- [U36](U36-a-clock-that-was-ahead-undid-an-erasure.md). A row from a clock that was ahead undid a later erasure.
- [U37](U37-a-leap-of-the-clock-emptied-the-journals.md). A leap of the clock emptied the embedders' journals.
- [U38](U38-two-large-submissions-passed-for-one.md). After a leap of the clock, two large submissions passed for one.
- [U39](U39-clocks-ordered-a-journals-entries.md). After several restores, a wrong clock let an older row undo a later change.
- [U40](U40-a-returning-journal-erased-a-returned-customer.md). A journal that returned late erased a customer whom the bank had added again.
- [U41](U41-a-later-backup-undid-an-erasure.md). After a fork, a restore to a later backup let an older row undo an erasure.
- [U42](U42-an-erasure-put-back-below-a-table.md). An erasure that a journal put back below a version's table was not served.
- [U43](U43-a-plain-update-was-refused.md). A plain update was refused if the table's ID was `CUSTOMER_ID`.
- [U44](U44-a-mark-takes-a-position-that-was-heard.md). After two restores, a wrong clock could order two changes although a gateway heard of the first.
- [U45](U45-a-late-journal-dropped-a-return.md). A journal that came back after a sweep dropped a customer's return.
- [U46](U46-two-late-journals-left-a-customer-erased.md). Two late journals left a returned customer erased.
- [U47](U47-a-journals-mark-hid-a-loss.md). A journal's mark took the position of a lost update, and hid that loss.
- [U48](U48-a-late-journal-forgot-a-return.md). A late journal forgot a return, and a later one erased the customer.
- [U49](U49-added-customers-lost-rows-that-were-left-to-a-table.md). After a repair by table, added customers were certified on a member's nulls.
- [U50](U50-a-returned-customer-was-erased-again.md). After the bank's store was put back, a customer who had returned was erased again.
- [U51](U51-a-swept-return-was-put-back-as-nothing.md). A journal put a swept return back as nothing, and the backup's erasure stood for good.
- [U52](U52-a-live-restore-erased-and-added-a-returned-customer.md). A restore under running nodes erased a returned customer and added them again.
- [U53](U53-two-amendments-at-once.md). Two `amend` commands could run at once on a trial cluster.
- [U54](U54-a-retry-of-a-moved-entry-stood-for-good.md). A retry of an entry that a journal had moved undid a newer row for good.
- [U55](U55-a-second-row-passed-for-a-return.md). A second row for a returning customer passed for a return that an older table contains.
- [U56](U56-an-append-that-was-held-up-made-an-update-fresh.md). An append that was held up made an overdue update fresh again.
- [U57](U57-a-repair-outranks-a-table-inside-the-loss.md). A repair outranked a table whose position was inside the loss.
- [U58](U58-a-late-journal-blanked-the-banks-history.md). A late journal with a return blanked the bank's history.
- [U59](U59-returned-customers-lost-rows-that-were-left-to-a-table.md). After a repair by table, customers who were erased and added again were certified on a member's nulls.
- [U60](U60-a-poll-missed-a-packed-update.md). An update that was packed between two polls was dated too late.
- [U61](U61-an-embedder-on-an-empty-folder-forked-the-log.md). An embedder whose store was not mounted ran a log of its own.
- [U66](U66-an-upgrade-could-not-read-the-rows-for-new-customers.md). After an upgrade, a rollback hung on the rows for new customers.
- [U69](U69-a-repair-was-taken-for-a-new-row.md). A check took a repair for a new row, and so expected an erased row to return.
- [U71](U71-a-journal-kept-a-gap-that-the-store-did-not-have.md). A journal kept a gap that the store did not have.
- [U72](U72-a-restart-forgets-an-unmarked-recovery.md). A restart forgets a recovery that has no mark yet.
- [U73](U73-a-second-late-journal-drops-erasures.md). A second late journal dropped erasures.
- [U74](U74-swept-entries-come-back-without-their-rows.md). A journal puts swept entries back without their rows, and `reasons` explains other ones.
- [U83](U83-a-standby-answered-from-a-swept-row.md). A standby embedder answered for a returned customer from a row that had been swept.
- [U84](U84-one-unreadable-cell-spoiled-its-entry.md). One unreadable cell withheld every row of its entry, and `reasons` explained those.
- [U85](U85-a-refresh-turned-withheld-rows-into-nulls.md). `refresh --accept-data-change` turned withheld rows into nulls.
- [U86](U86-a-trainer-signed-its-way-past-the-guard.md). A trainer on a folder that was not mounted got its embedder past the guard of U61.
- [U87](U87-an-update-was-held-to-the-replaced-version.md). An update that came just after `train` was held to the columns of the replaced version.
- [U88](U88-a-cache-outlived-a-sweep.md). An embedder's caches kept the rows that its peer had swept
- [U89](U89-an-absent-column-was-judged-row-by-row.md). A version that caught up on updates without one of its columns held up the served version's updates
- [U90](U90-an-unreadable-archive-object-stopped-a-journal.md). One unreadable object in the archive stopped a journal from copying
- [U91](U91-a-restore-brought-back-erased-rows.md). A restore of a member's store, or a repair, brought back rows that an erasure had removed.
- [U92](U92-a-sweep-dropped-a-row-that-waited-for-a-return.md). A sweep dropped a row that came after an erasure, because its customer was on every kept roster.
- [U93](U93-a-standby-replayed-a-swept-row.md). A standby that replayed the log for a new version gave a returned customer a swept row.
- [U75](U75-two-journals-at-once-left-a-customer-erased.md). Two journals that came back at once left a returned customer erased.
- [U76](U76-a-moved-entry-hid-a-loss.md). An entry that a journal appended again hid the loss of another.
- [U77](U77-a-held-up-write-can-hide-a-loss.md). A write that is held up across a restore can hide a loss.
- [U78](U78-a-repair-dropped-a-returned-customers-erasure.md). A repair by hand dropped the erasure of a customer who had been added again.
- [U79](U79-a-row-taken-for-a-return-during-a-loss.md). A row that was taken for a return during a loss passed for one that every table contains.
- [U80](U80-a-late-return-outranked-a-stated-table.md). A late journal's return outranked a table that stated its position.
- [U81](U81-a-copied-return-ended-a-later-erasure.md). The copy of an earlier return ended a later erasure.
- [U94](U94-an-old-erasure-ends-rows-in-a-new-log.md). An old erasure ended rows in the new log of a member that was admitted again.
- [U105](U105-an-erased-row-outranked-the-table-after-a-return.md). An erased row came back once the bank's table contained its customer's return.
- [U106](U106-a-repaired-erasure-ended-no-row.md). An erasure that a repair handed in ended none of the members' rows.
- [U107](U107-a-late-journal-added-customers-on-older-rows.md). A late journal added customers on rows that the bank's served table outranked.
- [U108](U108-a-cut-off-embedder-erased-no-rows.md). An erasure that a cut-off embedder took ended none of the members' recent rows.
- [U109](U109-an-erasure-during-an-expulsion-ended-no-row.md). An erasure that came while a member was expelled ended none of its rows.
- [U110](U110-a-served-version-missed-an-erasure-below-its-table.md). The served version missed an erasure that a late journal put back below its table.
- [U113](U113-a-repair-with-no-gateway-hid-a-loss.md). A repair that ran while no gateway or coordinator was up hid a lost erasure.
- [U114](U114-an-update-that-changed-nothing-proved-a-table.md). An update that changed nothing took an older table past a fork.
- [U119](U119-a-roll-out-waited-for-a-sweep-that-was-not-due.md). A roll-out waited for a sweep that was not due, and then served an erased row.
- [U120](U120-a-repair-withheld-rows-from-after-an-admission.md). A repair withheld rows that were sent after the member's admission.
- [U121](U121-a-withheld-row-was-served-after-the-next-table.md). A withheld row is served once the bank's table contains its customer's return.
- [U122](U122-an-erasure-ignored-floors-that-named-no-version.md). A cut-off embedder's erasure ignored floors that named no version.
- [U127](U127-a-table-that-was-held-back-halted-the-next-night.md). A table that was held back by its date halts the next night.
- [U125](U125-an-old-word-hid-a-lost-erasure.md). An old word from the bank let a recovery take a lost erasure's position.
- [U126](U126-a-repair-asked-the-embedder-that-was-not-told.md). A sound repair was refused because it asked the embedder that no coordinator had told.
- [U128](U128-a-cut-off-gateway-renews-an-old-word.md). A gateway that is cut off too renews an embedder's old word.
- [U129](U129-a-row-just-after-an-admission-was-withheld.md). A row that was sent just after an admission was withheld.
- [U130](U130-a-feed-of-strangers-looked-like-a-backlog.md). A feed of strangers' rows looked like a backlog.
- [U141](U141-a-restarted-gateway-forgot-unserved-updates.md). A gateway that restarted forgot the updates that had yet to be served.
- [U142](U142-an-embedder-vouched-for-a-batch-that-it-had-not-read.md). An embedder vouched for a batch that it had not read.
- [U143](U143-a-gateway-remembers-a-readmitted-members-old-log.md). A gateway remembered the old log of a member that was admitted anew.
- [U144](U144-a-repair-undid-a-second-return.md). A repair undid the return of a customer who had been erased twice.
- [U145](U145-a-repair-dropped-a-return-in-silence.md). A repair dropped a customer's return in silence.
- [U140](U140-a-slow-store-starved-a-switch.md). A slow store and feeds that never rest starved a switch.
- [U99](U99-a-fast-clock-left-a-journal-without-an-update.md). An embedder with a fast clock never copied what it had missed to its journal.
- [U96](U96-a-large-backlog-was-listed-too-slowly.md). Once the bank had added many customers, a large waiting update stopped all scoring.
- [U101](U101-a-starting-gateway-served-a-head-that-was-held-back.md). A gateway that started while updates were collected anew refused an added customer.
- [U100](U100-a-test-compared-a-missing-members-panels.md). A test compared the panels of a member that was named as missing.
- [R3](R3-repair-without-files.md). The repair with no files freed versions that lacked the lost rows.
- [R4](R4-one-position-twice.md). After a restore, two embedders acknowledged one position.
- [R6](R6-revisions-were-used-twice-and-refusals-named-an-older-version.md). Revisions were used twice, and refusals named an older version.
- [R7](R7-restore-loses-updates.md). A store that was put back lost acknowledged updates, which someone had to hand in again.
- [R8](R8-a-returned-customer-stayed-erased.md). After the bank's repair, a customer who had returned stayed erased.
- [R9 and R10](R9-R10-two-sightings-after-restores.md). After restores, positions were acknowledged twice, and a rollback left a member missing.
- [R11](R11-rollback-to-a-version-that-the-store-lost.md). A rollback to a version that a member's store had lost was served without that member's updates.
- [R12](R12-a-renewed-lease-was-deleted.md). After a restore, a frozen leader could delete a lease that had been renewed.
- [R13](R13-status-named-an-older-version.md). Just after the ledger and the bank's store were put back, `status` named an older version.
- [R14](R14-the-console-named-an-older-version.md). After a restore the console, and sometimes `status`, named an older version.
- [R15](R15-the-banks-own-embedders-were-word-enough.md). A restored site that could not yet reach the members forgot an erasure for good.
- [R16](R16-a-lost-ledger-forgot-an-embedder.md). A lost ledger forgot an embedder that was cut off, which then lost its say.
- [R17](R17-a-readmitted-member-was-held-to-its-old-log.md). A member that was admitted again with a new store was held to its old log.
- [R18](R18-a-new-gateway-knows-no-forgotten-embedder.md). A gateway that had just started did not allow for an embedder that the ledger had forgotten.
- [R19](R19-the-first-reply-opened-the-intake.md). After a restore, the first reply from outside the bank ended the wait for the others.
- [R20](R20-an-old-registration-could-not-be-read.md). After an upgrade, the first roll-out waited ten minutes.
- [R21](R21-a-slow-clock-revived-overdue-rows.md). An embedder that restarted with a slow clock made overdue updates look fresh.
- [R22](R22-an-old-leave-deleted-a-live-embedder.md). An old leave took a live embedder out of the bank's copy of the directory.
- [R23](R23-a-retired-embedder-stays-in-the-copy.md). An embedder that has retired can stay in the bank's copy of the directory.
- [R25](R25-a-leader-outran-the-gateways-floors.md). After a restore, the leader gave out revisions again before the gateways had registered.
- [R26](R26-an-embedder-that-both-records-forgot.md). A new gateway did not allow for an embedder that the ledger and the bank's store had both forgotten.
- [R31](R31-a-withheld-row-was-explained-as-no-record.md). `reasons` said that a member had no record of an added customer whose row was withheld
- [R27](R27-an-erasure-that-one-member-heard-of.md). An erasure was reported when only one other member had heard of it.
- [R34](R34-a-rebuilt-outline-hid-a-return.md). An outline that was rebuilt after a restore hid a return, so `reasons` cited an erased row.
- [R35](R35-a-later-answer-passed-for-the-served-one.md). A member's later answer, or the lack of one, passed for "no record".
- [R36](R36-an-unreadable-entry-ended-all-reasons.md). One unreadable entry ended all the reasons of a version.
- [R60](R60-a-sweep-archived-under-a-restored-version.md). After a restore of the bank's site, members archived rows under an old version, and `reasons` cited other ones.
- [R61](R61-a-lost-manifest-expired-the-archive.md). A manifest that was only lost made its version's archived rows expire, and a late backup then gave wrong reasons.
- [R62](R62-slopes-without-a-revision-only-warned.md). If anyone might have been added again, slopes without a revision only warned, and `reasons` cited erased rows.
- [R63](R63-a-row-that-waited-in-vain-was-cited.md). `reasons` cited a row that had been dropped before its customer was added.
- [R64](R64-a-blank-outline-was-for-good.md). Entries that were away for a few seconds left a version's outline blank for good.
- [R42](R42-restore-ledger-ran-a-failed-order.md). `restore-ledger` had the cluster carry out an order that had already failed.
- [R57](R57-restore-ledger-over-two-histories.md). Of two histories, `restore-ledger` took the one with more writes, and could lower the version.
- [R58](R58-a-leader-tidied-a-backup-away.md). A leader on the old ledger deleted the version that a backup had just brought back.
- [R43](R43-silent-waits-and-false-steps.md). Submissions waited in silence, and two steps of the page on recovery were false.
- [R46](R46-a-waiting-erasure-did-not-name-the-members.md). A waiting erasure did not say that it waits for other members.
- [R30](R30-reasons-believed-a-restored-ledger.md). Slopes that were exported just after a restore of the ledger lacked the latest returns.
- [R39](R39-a-late-leave-struck-off-a-live-embedder.md). A leave that was served late struck off the embedder that had come back.
- [R41](R41-a-restored-leave-deleted-a-live-embedder.md). A leave in a ledger that was put back took a live embedder out of the copy.
- [R40](R40-a-late-enlistment-passes-for-a-new-process.md). A late call to enlist passed for a new process, if the ledger had lost the old one.
- [R50](R50-a-leave-was-trusted-across-a-restore.md). The coordinator that had served a leave trusted it across a restore of the ledger.
- [R45](R45-a-backup-lacked-the-older-tables.md). A backup that the tidying overtook had no table of any earlier version.
- [R51](R51-a-retired-embedder-stays-among-its-peers.md). A retired embedder can stay among its peers for two hours.

## Tables, updates and clocks
- [N1](N1-a-date-taken-as-proof.md). A table's date was taken as proof that it contained an update.
- [N2](N2-stale-updates-outrank-newer-tables.md). Stale updates outranked newer tables.
- [N3](N3-row-of-a-returning-customer.md). The log dropped the row of a customer who was erased and added again.
- [N4](N4-an-added-customers-replaced-row.md). An added customer was certified on a row that the member's table had replaced.
- [N5](N5-the-sweep-forgets-too-soon.md). The sweep forgot rows and submissions' IDs too soon.
- [N6](N6-going-back-to-an-older-table.md). Going back to an older table lost compacted updates in silence.
- [N7](N7-two-readings-of-the-banks-table.md). The bank's roster and its position came from two readings of its table.
- [N8](N8-too-many-new-customers.md). Too many new customers stopped every erasure, and then scoring.
- [N9](N9-updates-cut-by-the-wrong-charter.md). After a rollback across an amendment, an update was scored without one of its columns.
- [N10](N10-alerts-forgot-updates.md). A refresh cleared an alert that an update had raised.
- [N11](N11-N16-reasons-for-added-customers.md). `reasons` cited an erased row that was not scored.
- [N12](N12-erased-cells-outlasted-explain-days.md). An erased customer's cells outlasted `explain_days`.
- [N13](N13-a-wide-update-served-in-parts.md). A wide CSV of under 8,192 rows was served in parts.
- [N14](N14-a-column-that-an-update-lacks.md). A column that a pending update lacked counted as null in silence.
- [N15](N15-retry-refused-after-a-new-column.md). A retry was refused although it had been applied.
- [N18](N18-a-reading-that-a-sweep-overtook.md). A reading that a sweep overtook saw an erasure without the customer's return.
- [N19](N19-reasons-cited-a-swept-update.md). `reasons` cited an erased update that the version had never scored.
- [N20](N20-a-new-format-under-an-old-name.md). An embedder of an earlier build misread the table's rows for new customers.
- [N24](N24-a-rollback-reads-a-lacking-column-as-null.md). A rollback read a column that an update lacked as null, in silence.
- [N25](N25-two-embedders-passed-the-limit-together.md). Two embedders together took too many new customers.
- [N26](N26-two-builds-shared-a-release-number.md). Two builds shared a release number, and the older took a withheld row for data.
- [N30](N30-a-later-loss-spoiled-an-outline.md). A loss of entries under one version spoiled the reasons of the version before.
- [N31](N31-updates-excused-other-customers.md). Updates for some customers ended the alerts of others.
- [N32](N32-an-added-customer-leapt-through-the-file.md). An added customer's leap from an update to the next file raised no alert.
- [N33](N33-a-second-alert-ends-at-a-switch.md). A new `replay` on a customer who was once cleared was ended by the next switch.
- [N34](N34-new-towers-flag-added-customers.md). New towers gave honest added customers a `replay`.
- [N35](N35-untouched-customers-still-lose-a-replay.md). In a long run with updates, some untouched customers lacked their twin's `replay`.
- [N43](N43-a-run-mixed-two-of-the-banks-tables.md). A run could mix two of the bank's tables.
- [N44](N44-a-refresh-took-other-towers.md). A refresh took whatever towers a member named.
- [N45](N45-two-descriptions-of-one-table.md). The bank's coordinator and trainer could read one table by two descriptions.
- [N46](N46-the-bank-alone-on-another-table.md). The report could measure the bank alone on another table.
- [N47](N47-a-restart-and-a-loss-ended-an-alert.md). Lost entries ended a `replay` if the leader had restarted too.
- [N48](N48-a-rollback-without-a-member-ended-its-alerts.md). A rollback without a member ended the alerts on its updates.
- [N49](N49-a-second-loss-ended-an-added-customers-alert.md). A second loss of entries ended an added customer's alert.
- [N50](N50-a-refresh-after-a-loss-ended-an-alert.md). A refresh after a loss of entries ended the alerts of a member that was away.
- [N36](N36-an-order-failed-while-the-store-was-away.md). An order failed at once if the bank's store was a folder that was out of reach.
- [N51](N51-erased-rows-raise-a-replay.md). A returned customer got a `replay` from the rows that were erased.
- [N52](N52-a-rollback-leaked-sealed-replays.md). A run after a rollback gave `replay` to customers whom no update had touched.

## Versions, training and the ledger
- [V1](V1-a-lost-ledger-passed-for-a-new-one.md). A lost ledger passed for a new one.
- [V2](V2-a-restore-of-everything-took-a-version-back.md). A restore of every store took a version back.
- [V3](V3-a-backup-from-a-roll-out-served-the-older-version.md). A backup from a roll-out served the older version.
- [V4](V4-the-recovery-ended-on-a-lower-version.md). The documented recovery ended on a lower version.
- [V5](V5-a-cached-file-goes-bad.md). A cached file that went bad changed the model, and dropped updates and erasures.
- [V6](V6-a-store-put-back-in-mid-run.md). A store that was put back in mid-run gave a version whose table existed nowhere.
- [V7](V7-ledger-restart-in-a-switch.md). A restart of the ledger in a switch stopped all scoring for a lease.
- [V8](V8-one-wrong-clock-deleted-tables.md). One trainer's wrong clock deleted the tables that reasons need.
- [V9](V9-a-hung-table.md). A node whose table hung was never replaced by its standby.
- [V10](V10-a-rollback-to-a-lost-bundle.md). A rollback to a damaged bundle waited for ever.
- [V11](V11-a-candidate-was-served-under-anothers-number.md). A candidate was served under another model's number.
- [V12](V12-a-ledger-went-back-without-breaking-a-connection.md). A ledger went back without breaking a connection.
- [V13](V13-a-deposed-leader-on-a-restored-ledger.md). A deposed leader's write landed on a restored ledger.
- [V14](V14-a-first-export-left-no-note.md). Labels that were exported before the first training were not counted after a restore.
- [V15](V15-a-leader-refused-for-ever.md). A leader refused for ever if the ledger was put back before the bank's store.
- [V16](V16-a-leader-with-a-broken-disk.md). A leader whose own disk was full or broken paused the run for ever.
- [V17](V17-a-damaged-patch-stopped-tidying.md). One damaged patch stopped all tidying of an archive.
- [V18](V18-train-attached-to-any-run.md). `train` attached to runs that were not trainings.
- [V19](V19-a-gateway-that-outlived-a-restore-stopped-registering.md). A gateway that outlived a restore stopped registering.
- [V20](V20-one-members-memory-was-not-believed.md). If only one member remembered the newest version, an older one was served.
- [V21](V21-notes-under-an-old-secret.md). After the bank replaced its secret, a restore forgot draws.
- [V22](V22-one-clock-spent-a-draw.md). One wrong clock spent a draw early.
- [V23](V23-a-commit-was-shown-too-soon.md). `committed_step` fell after `restore-ledger`.
- [V24](V24-a-hung-store-showed-as-running.md). A bank's store that hung showed as `running`.
- [V26](V26-honest-members-beside-a-liar.md). A halt named honest members beside a liar.
- [V27](V27-a-late-put-in-the-overlay.md). A late put in the overlay could give a receipt another entry's head.
- [V28](V28-a-run-number-is-given-out-again.md). A run's number was given out again after a restore.
- [V29](V29-a-liar-dated-a-draw.md). A liar could date a draw, and so have it made again.
- [V30](V30-a-note-that-is-heard-late.md). A forgotten draw was not counted if its note was heard late.
- [V31](V31-the-tutorials-export-waited-for-ever.md). The tutorial's export of labels waited for ever.
- [V35](V35-a-dead-embedder-held-its-peers-turns.md). An embedder that died at the wrong moment kept a gateway from pinging the rest of its member's.
- [V36](V36-a-dead-nodes-breaches-emptied-the-console.md). The console said that the ledger was not answering while a node with old breaches was down.
- [V42](V42-a-record-from-an-old-release.md). A restored record from two releases before was refused by everyone.
- [V37](V37-a-gateway-answers-before-it-has-read-the-pulse.md). A gateway could answer from an older version before it had read the leader's pulse.
- [V38](V38-the-wait-for-a-leader-had-no-end.md). A gateway's wait for a leader had no end while its connection to the ledger kept breaking.
- [V39](V39-two-forgotten-draws-count-as-one.md). The draws of two forgotten histories were counted as one.
- [V46](V46-a-roll-out-waited-for-a-lost-version.md). A roll-out waited for a version that a member's store had lost.
- [V47](V47-a-rollback-without-a-member.md). A rollback to a version that a member's store has lost does without that member.
- [V48](V48-an-idle-leader-that-is-cut-off.md). Between runs, a leader that was cut off from a member was not replaced.
- [V49](V49-a-leader-on-an-empty-folder.md). A leader whose store was not mounted stopped all scoring.

## The decision log
- [L1](L1-a-lost-disk-lost-answers.md). A gateway's lost disk lost answers that clients held.
- [L2](L2-a-restored-store-lost-decisions.md). A restore of the bank's store lost decisions, and `--check` might not notice.
- [L3](L3-the-check-passed-with-a-dead-disk.md). `--check` passed while a dead disk had lost decisions.
- [L4](L4-an-old-image-hid-its-loss.md). An old image of a gateway's disk hid its loss as `recovered`.
- [L5](L5-a-torn-write-failed-the-check-for-ever.md). A torn write made `--check` fail for ever.
- [L6](L6-explain-ignored-gaps.md). `explain` gave an earlier decision as the latest.
- [L7](L7-a-damaged-file-was-deleted.md). One bad bit made the gateway delete a whole file from its outbox.
- [L8](L8-a-stream-could-be-rewritten.md). Whoever could write to the bank's store could rewrite a stream.
- [L9](L9-explain-passed-over-a-later-answer.md). `explain` gave an earlier decision as the latest while the store took no writes.
- [L10](L10-an-old-stream-can-vanish.md). An old stream could be taken out of the store unnoticed.
- [L11](L11-a-leap-of-the-date-emptied-sent.md). A leap of the date deleted the copies that a restored store needs.
- [L12](L12-an-application-id-hid-decisions.md). A client's application ID could take others' decisions out of the log.
- [L13](L13-a-restored-store-lost-a-versions-heads.md). After a restore, a lost version's decisions came back and could never be explained.
- [L14](L14-explain-trusted-the-clocks.md). `explain` chose the latest decision by the gateways' clocks.
- [L15](L15-a-child-process-held-a-segments-lock.md). A finished segment could look unfinished while a child process started.
- [L16](L16-a-stop-cut-a-round-of-sending-short.md). A stop could leave a damaged file uncounted.
- [L17](L17-a-long-backup-tore-the-decision-log.md). A long backup could lack decisions from before it began.
- [L18](L18-a-forged-file-silenced-explain.md). A forged file could silence the warning of `explain` about itself.
- [L19](L19-old-days-pushed-recent-files-out.md). Old days that were joined late pushed recent files out of what a mirror keeps.
- [L20](L20-forged-rows-posed-as-a-signed-stream.md). Rows in an unsigned stream could pose as those of a signed one.
- [L21](L21-a-restore-leaves-a-false-unlisted-day.md). After a restore, a day that is whole can stay an `unlisted` gap.
- [L23](L23-a-silent-mirror-was-dialled-late.md). A gateway with no mirror waited up to 4 s before it dialled one again.
- [L24](L24-a-forged-stream-drew-no-warning.md). `explain` gave no warning of a decision from a stream that was forged whole.
- [L28](L28-a-damaged-list-was-not-replaced.md). A damaged list of a day's streams was never replaced.
- [L25](L25-a-lagging-mirror-closed-a-stream-short.md). A mirror that lagged closed a stream short, and hid the loss of its last answers.
- [L26](L26-a-mirror-that-never-heard-of-a-stream.md). A mirror that never heard of a stream leaves a false gap.

## One dishonest member
- [M1 and M10](M1-one-reply-header.md). One reply header panicked its caller.
- [M2](M2-calls-that-are-never-read.md). A member that answered calls without reading them exhausted every gateway.
- [M3](M3-a-hostage-after-a-new-key.md). After an honest change of keys, one member could block training for good.
- [M4](M4-a-card-that-breaks-handshakes.md). One member's card broke every node's handshakes.
- [M5](M5-stolen-secret-raises-a-floor.md). A stolen secret held up every training, even after it was replaced.
- [M6](M6-a-store-past-its-quota.md). The bank could fill a member's store past its quota.
- [M7](M7-a-trainers-disk-and-memory.md). The bank could fill a trainer's disk and memory.
- [M8](M8-a-deadline-laid-on-an-honest-member.md). A missed deadline was laid on an honest member.
- [M9](M9-a-gate-told-a-true-label.md). A gate on the AUC told a member one chosen true label each run.
- [M11](M11-late-beside-one-answer.md). A member that answered at once had the others called late.
- [M12](M12-rows-under-numbers-never-served.md). Rows under version numbers that are never served are within the quota.
- [M13](M13-two-trainers-overshot-the-quota.md). Two trainers together could fill a store to twice its quota.
- [M14](M14-a-raw-table-outlived-grading.md). The bank could go on training on a raw table after its member had begun to grade.
- [M15](M15-text-that-turns-round.md). A member's words could turn the text round.
- [M16](M16-releases-that-meet-in-the-ledger.md). Releases that met only in the ledger never refused each other.
- [M21](M21-a-malformed-head-bought-interim-heads.md). A malformed head bought a thousand interim heads.

## The gateway's edge
- [G1](G1-withdrawn-token.md). A withdrawn token kept working.
- [G2](G2-spliced-receipts.md). A spliced receipt hid an alert.
- [G3](G3-replayed-hello.md). One replayed hello locked every new client out.
- [G4](G4-strangers-on-http2.md). Strangers on HTTP/2 starved honest clients.
- [G5](G5-receipts-hung-batches.md). A few receipts hung a token's batches while the store was silent.
- [G6](G6-unread-errors.md). Unread errors filled a gateway's memory.
- [G7](G7-metrics-flood.md). A flood of requests for `/metrics` stalled a node.
- [G8](G8-late-body.md). A sound request that arrived late was called malformed.
- [G9](G9-repeated-key.md). A repeated key in a request was scored silently.
- [G10](G10-one-token-on-many-connections.md). One token on thousands of connections made another's answers late.
- [G11](G11-a-burst-filled-the-disk.md). While the store was away, one token's burst could fill a gateway's disk.
- [G12](G12-grace-for-a-member-that-is-behind.md). `review verify` accepted a grace that no gateway grants.
- [G13](G13-application-ids-as-floats.md). The Python client sent application IDs as floats.
- [G14](G14-batches-too-large.md). The clients sent batches that were too large for a gateway.
- [G15](G15-the-python-client-hung-after-a-fork.md). The Python client hung for ever in a forked worker.
- [G16](G16-an-early-refusal-closed-the-connection.md). A refusal that came before a request's body closed the connection without saying so.
- [G17](G17-a-refused-batch-replaced-an-answered-one.md). Both clients let a refused batch replace one that was mostly answered.
- [G18](G18-one-refusal-sent-calls-to-a-dead-gateway.md). One customer's refusal made the Rust client send others to a dead gateway.
- [G30](G30-a-wrong-date-hid-breaches.md). A node whose date was wrong hid its breaches from `status`.
- [G36](G36-the-python-client-preferred-a-dead-gateway.md). One customer's refusal made the Python client send others to a dead gateway.
- [G37](G37-no-failover-on-one-servers-4xx.md). The Rust client and `update` did not fail over from a fault that one server gave as a 4xx.

## Data, labels and commands
- [D1](D1-stale-noisy-labels.md). As the loan book turned over, the nights replaced good towers with noise.
- [D2](D2-corrected-labels.md). After swapped labels were corrected, almost everyone was a certified approval.
- [D3](D3-field-in-another-unit.md). An application field in another unit turned certified declines into certified approvals.
- [D4](D4-same-row-as-csv.md). An unchanged row got another answer when it was handed in as CSV.
- [D5](D5-stray-quotes.md). Two stray quotes gave one customer another's cells.
- [D6](D6-files-skipped-in-silence.md). Files of a partitioned table were skipped in silence.
- [D7](D7-night-after-a-rollback.md). The night after a rollback published the broken table again.
- [D8](D8-history-without-the-roster.md). A history that matched none of the roster was published.
- [D9](D9-parquet-times.md). Spark's timestamps wrapped round, and durations lost their unit.
- [D10](D10-exposure-of-skewed-columns.md). `grade fit` understated exposure, and `--max-exposure` did not bound it.
- [D11](D11-up-deleted-keys.md). `up` deleted keys that it had not made.
- [D12](D12-commands-overwrote-data.md). `synth` and `monitor` overwrote the user's data.
- [D13](D13-a-ban-stops-updates.md). Banning a column stopped all of that member's updates.
- [D14](D14-empty-column-unnoticed.md). An empty column went unnoticed behind a grader, or beside a sound history.
- [D15](D15-a-value-that-was-never-scored.md). `reasons` quoted a value that was never scored.
- [D16](D16-null-as-a-group.md). `review fairness` took a CSV file's nulls for a group.
- [D17](D17-alerts-counted-twice.md). `review members` counted an answer once for each kind of alert.
- [D18](D18-small-partition.md). One small partition made a sound table unreadable.
- [D19](D19-few-rare-codes.md). `grade apply` refused a few sound rows.
- [D20](D20-labels-of-one-outcome.md). Labels that were all 0 were published.
- [D21](D21-a-closed-pipe-panicked.md). Commands panicked on a closed pipe or a full disk.
- [D22](D22-unsynced-output.md). A loss of power could empty a grader.
- [D23](D23-readable-heads.md). Everyone could read the file of heads.
- [D24](D24-up-dropped-tokens.md). A second `up` dropped the user's tokens.
- [D25](D25-clearing-nothing.md). `repair clear-alerts` cleared nothing, and did not say so.
- [D26](D26-rows-that-pass-to-other-customers.md). A file that was partly shuffled, or shifted by a row, was published.
- [D27](D27-keys-that-begin-alike.md). `reasons` refused two customers whose keys begin alike.
- [D28](D28-no-alerts-with-a-history.md). With a history, the report counted no referrals for alerts.
- [D29](D29-counts-that-a-restart-lost.md). `review members` did not say that a restart had lost some of its counts.
- [D30](D30-three-limits-of-the-data.md). Three things that were listed as faults of reading or fitting, and have no fix.
- [D33](D33-a-stranger-was-given-anothers-reasons.md). `reasons` explains a stranger by another customer's row, if their keys begin alike.
- [D35](D35-dates-in-milliseconds.md). Dates that arrow-rs wrote as Date64 were read as bare milliseconds.
- [D36](D36-quoted-cells-and-the-decimal-mark.md). A quoted 1.250 slipped past the check of the decimal mark.
- [D39](D39-an-interrupted-amend-could-not-be-finished.md). An interrupted `amend` could not always be finished.
- [D40](D40-bare-ticks-were-read-as-seconds.md). Durations that had lost their type were read as seconds.
- [D41](D41-reasons-passed-over-a-lost-update.md). `reasons` passed over a lost update, and cited a row that was not scored.
- [D42](D42-an-upgrade-unread-acknowledged-seconds.md). After an upgrade, an acknowledged update with a duration in seconds could not be read.
- [D43](D43-a-new-field-stopped-an-unreleased-build.md). A new field in the bins stopped the embedders of a build that was never released.
- [D46](D46-a-lost-outline-gave-an-erased-rows-reasons.md). Once a version's outline was lost, reasons and notices cited an erased row.
- [D47](D47-doctor-passed-a-store-that-lacked-a-rollback.md). `doctor` passed a store that was older than the served rollback.
- [D48](D48-three-small-misreadings.md). A negative amount, a folder named `NA` and an empty part were not read as the documents say.
- [D49](D49-a-child-process-held-the-lock-of-amend.md). An amendment that had ended could still hold its lock.
- [D50](D50-label-codes-that-are-equal-as-numbers.md). The label codes `01` and `1` matched each other.
- [D51](D51-a-failed-listing-showed-a-partition.md). A failed listing in S3 could show the bank a partition's value.
- [D52](D52-a-damaged-copy-was-never-replaced.md). A damaged outline on a coordinator's disk was never replaced.
- [D53](D53-a-rollback-read-new-numbers-as-seconds.md). After a rollback to a version from 2.0.0, newer bare numbers were read as seconds.
- [D54](D54-an-absent-description-passed-for-none.md). An embedder that lacked the table's description read updates without it.
- [D55](D55-dates-and-bare-numbers-still-mixed.md). Dates and bare numbers could still stand in for each other.
- [D56](D56-a-readme-in-a-partition.md). A README in a partition made a table unreadable.
- [D57](D57-a-halted-run-deleted-the-mark.md). A run that halted let updates be read without the table's description.
- [D58](D58-a-stray-date-made-a-column-of-dates.md). One stray date made a column of amounts count as dates.
- [D61](D61-doctor-never-looked-at-a-real-members-store.md). Outside a trial, no `doctor` noticed that a member's store was too old.
- [D62](D62-rows-named-like-a-licence-were-skipped.md). Files of rows that were named `license` or `success` were passed over.
- [D67](D67-the-example-gave-other-risks.md). `reproduce.py` gave other risks than the gateways for some kinds of column.
- [D68](D68-dates-as-bare-numbers-in-csv.md). Dates that a CSV file wrote as bare numbers were read as seconds.
- [D69](D69-a-stale-description-misread-updates.md). An embedder read updates by an old copy of the table's description.
- [D71](D71-small-amounts-pass-for-codes.md). Small amounts with stray dates took no larger amount.
- [D70](D70-rows-named-success.md). A file of rows that was named `success.tsv` was still passed over.

## etcd and S3
- [S1](S1-two-puts-of-one-name.md). Two puts took one name.
- [S2](S2-a-second-server-crashes.md). The death of one store server crashed a second.
- [S3](S3-small-files-filled-the-etcd.md). The decision log's small files filled the etcd of the bank's store, and all writing stopped.
- [S4](S4-the-repair-only-simulated.md). The repair for a store's lost disk only simulated.
- [S5](S5-a-server-started-from-an-old-folder.md). A SeaweedFS server that started from an old folder never caught up, and said nothing.
- [S6](S6-a-name-without-its-bytes.md). An object whose name has outlived its bytes is waited for.
- [S7](S7-a-late-put-set-the-list-of-tables-back.md). A late put could set back the list of the tables that were read.
- [S8](S8-a-late-put-hid-a-loss-of-entries.md). A late put could hide the second of two losses from a version's outline.
- [S9](S9-a-proxys-404-was-an-absent-object.md). A proxy's 404 passed for an absent object.
- [S10](S10-a-tables-error-quoted-a-token.md). An error in reading a table from S3 could quote the session's token.
- [S13](S13-one-dead-etcd-stopped-the-store.md). One dead etcd server under SeaweedFS stopped all updates.
- [S14](S14-test-servers-shared-their-sockets.md). The tests' SeaweedFS servers could lose their sockets to each other.
- [S15](S15-an-object-in-no-listing.md). One crash of a SeaweedFS server left an acknowledged object out of every listing.
- [S16](S16-a-proxys-error-quoted-a-token.md). An error that was not XML could quote the session's token.
- [S17](S17-a-proxys-page-was-believed.md). A proxy's page was taken for an empty listing.
- [S18](S18-an-object-that-was-seen-was-not-durable.md). An object that had been seen was taken to be durable.
