# K37b. True decisions from a late restore were left out, and two readers took forged ones

**Found by** a tester (a model) of [K37's fix](6-K37-a-whole-stream-can-be-forged.md), and a reviewer (a model) of its upgrade step.

**How it showed.**

- The bank loses its ledger, its disks and its keys, serves from Monday's backup, and only then restores Tuesday's. Tuesday's streams were `unvouched`, and nothing took them in.
- So were those of a backup or an archive from before the upgrade, if the ledger had forgotten them and they came back after it. The changelog said to put them back first. That did weaken the promises that what 5.0.0 stored opens whole, and that its backups can be restored.
- A forged stream counted in the sample for `max_changed_actions`, and could change the rows that `export slopes` names under a version from before 5.0.0.

**Cause.** Gateways adopt a log once, and nothing else could speak for a stream. The rule was also a private step of `Search`.

**Fix.** Every reader asks `Witnessed::strangers`. Whoever may write to the ledger may also *take streams in*, by a voucher that is no sign of an adoption. `restore` does so for its snapshot, and `repair vouch` for days that were copied by hand. The upgrade step is gone.

| option | why not |
|---|---|
| Adopt again after each restore | It takes in whatever a forger has put in the store meanwhile. |
| Vouch for all that a snapshot has | A forgery would pass once it had been backed up. So `backup` notes the strangers in the snapshot, which is out of the forger's reach. |
| Believe the former authority | A stolen key would stay useful. |
| Count every stream that is dated before the upgrade | A forger chooses the date. |

**Test.** The last three in `decision_vouchers.rs`. Each was seen to fail without its part of the fix, and the first also without the snapshot's note.

**Cost.** A backup of the bank reads the vouchers of days that have a stream which the ledger does not name, and a restore reads them all. A restore that must sign, and whose folder has no configuration that may, copies everything and then fails.
A stream that was forged before a backup by an earlier release passes for true, as at the adoption. So does one that is backed up while the ledger is away and the store has no voucher.

`explain_warns_of_a_forged_file_whatever_day_its_rows_name` failed once, with no warning printed. It forged its file without waiting for the adoption, after which `explain` said nothing of an `unvouched` stream with an old date. It now warns of both kinds, and the test requires each in turn.
