# S40. Updates on Garage slow down with every recent commit

**Found by** a tester (a model) of the stores.

**How it showed.** With the deleted names of 12,000 commits planted, an acknowledgement took 1,080 ms in place of 215.

**Cause.** Garage keeps a deleted name for 24 hours, which is no setting. A listing walks those from its start until it has a page of live objects, even past the end of its prefix. Each commit deletes a claim, and later a batch.
Release 5.0.0 listed once for an acknowledgement. [K11](6-K11-two-bodies-under-one-id.md) added two listings, of which the claims' runs on through the log's names, and [K22](6-K22-a-folder-out-of-listings.md) added one after each of the two puts.

**Fix.** Garage has no folders to lose, so a put there is followed by no listing. It is known by the version in its reply.

We planted 12,000 commits' names on three Garage servers, and fed 20 rows a second to development builds, alternately. The median acknowledgement took 23.3, 1.1 and 2.7 s before the fix, and 7.4, 1.0 and 10.4 s after it. A release build had taken 0.5 s before the planting. The machine's load was 130 to 210, so those times show the fault, and cannot show a gain.

**What failed.**

- *K22's listing from the object's own name, on every service.* On SeaweedFS 4.48, with a folder's entry deleted, both `start-after` and a narrow prefix found the object that the folder's listing lacked. Either would have undone K22 in silence.
- *A smaller page.* By Garage's source, it still walks all the deleted names before the first live one.
- *Listing the log and the claims from the last summary on.* This lost on paper. A slow peer's commit, a late put, a journal and a restore all write names below that. A look would miss an acknowledged batch, or a claim its rival. A safe bound needs every writer to agree on a floor, which is a new protocol.

**Test.** In `late_puts`, `a_put_to_garage_walks_no_deleted_name`, and `another_server_that_names_versions_still_has_its_folder_made`. `a_commit_to_garage_walks_no_more_names_for_the_commits_before_it` is expected to fail: a commit still walks four names for each of the last day's, where by the same count it walked seven.

**Cost.** None.

## The failures on slow S3

[Those](../costs-of-release-6.md#updates) have another cause, since that server keeps no deleted names. We had the generator say why each submission failed. In three runs, all 21,273, 24,194 and 29,335 were shed by the generator itself, at its 3,000 under way, and were never sent. No embedder refused any. On that busy machine it shed 81, 12,408 and 3,397 with 5.0.0.

The ceiling is real all the same. A feed's rate is what it has under way divided by an acknowledgement's time, which is now seven calls to the store in a row. An embedder takes 4,096 connections, and more under way did not help: with 4,000, 8,000 and 20,000, the generator shed 18,594, 27,306 and 24,481, and the median wait was 1.1, 3.2 and 44 s. Such a feed must send several rows in a submission.

**Since 7.0.0** this is closed. [The writer](../one-writer.md) lists one folder, which sorts after the rest of the log, from its last commit's name on. The test now passes, with no deleted name walked in 30 commits.
The bank's entries had the same fault, which was [found on real servers and mended](../one-put-for-an-entry.md#after-a-day-on-garage) later.
