# Judging a snapshot

**Problem.** A backup checked what it had listed, so it could not miss anything (X3, X5), and any readable JSON passed for a later note (X6). But nodes delete objects all the time, and a backup that fails on a sound store soon goes unread.

| option | why not |
|---|---|
| Keep whatever the last snapshot had | Restores would bring back erased rows and retired versions, and no loss would be reported. |
| Have nodes write a tombstone for each deletion | A put more for each deletion, on hot paths and in full stores, and earlier releases left none. A first backup would still know nothing. |
| Run `doctor`'s checks on the live store | They cover one version, give no names to fetch, and see a later moment than the snapshot's. |
| Only what records name | Audits, counts and decisions are named by nothing. |
| **Records, and a rule for each other kind** | Chosen. |

`records.rs` follows the ledger's copy and the signed manifests down to shards and patches. It needs no earlier snapshot. `losses.rs` says for each other kind when no node can have deleted it. A kind with no rule is let off, so a forgotten rule misses a loss, and never fails a sound store. The test of each kind takes its kinds from a real store, so a new kind fails it until it has a rule or is listed as spare.

Both read the snapshot and not the store. They repeat until nothing more is found, since a record that is taken from the folder names further objects.

**Rules that looked right and were not.**

- "The record's kept versions must be whole." The store's copy may be one write behind, and that write may have let the oldest go. While a switch is decided, only the next version is required.
- "If a run has any of its objects, it must have all." A backup's hold can stop a retirement half way. A member's runs count only while they are among its latest `keep_versions` + 1.
- "The highest number in a series never falls." A restored ledger counts on from an older record, and members may be told to forget `chain/`.

**A loss with no copy** would fail every backup until its version expires, and hide the next loss. `--accept-losses` records it in the snapshot. The same option chooses the store's copy of an object that has changed.
