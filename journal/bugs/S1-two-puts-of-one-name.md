# S1. Two puts took one name

Found by the review of 1.0.0.

**How it showed.** Both of a member's embedders were being fed when one SeaweedFS server was killed. Two updates were acknowledged at the same
position, and one of them was never served. A server that was frozen in the middle of a put woke later and overwrote a confirmed erasure.
The case is `two_puts_of_one_name_lose_an_acknowledged_update.py`.

**Cause.** The log of updates and the bank's entries of updates trusted `If-None-Match: *`. SeaweedFS looks for the name and then writes it, under
a lock that does not survive a fault.

**Fix.** In a bucket, `Store::put_if_absent` has the writers agree on the bytes first, so that every put of the name carries the same ones. The
agreement is Disk Paxos on one disk, in `commit/src/ballot.rs`, and `cluster/src/store/ballots.rs` drives it. Readers and callers are unchanged, and
so is the folder store, whose file system really does refuse a second writer. The last put is still conditional, so an older node beside a newer one
is no worse off than before.

A put deletes the ballots that it saw as soon as the object exists. That is safe because a writer looks for the object after its last listing. It
also means that a name which an operator has freed, or which a restore has taken away, does not get old bytes back from a ballot, and that votes,
which hold rows, do not outlive their object. What a dead writer leaves is deleted with the objects below the log's or the overlay's mark, where no
put counts any more, and never by age. A dead writer's vote may be published by another, just as its put might
have landed late. A vote's name holds its digest, so a damaged one is named in an error and never published. Members' quotas cover only the folders
of runs, which have no ballots.

**Tests.** `late_puts` in `cluster` stalls each of a writer's puts in turn, in a server that looks first and writes later. The model check
`exhaustive::ballots` runs the real state machine with two and three writers, listings that are not snapshots, deletions and late puts. It also
shows that leaving out the adoption, the second listing or the last look breaks the agreement.

**What would not do.** Reading back cannot work, since the overwrite may be minutes late. One round of ballots is not enough either: of three
writers, one that sees both the others cannot tell which of them may have won. Neither was built.

**Attacked.** An independent review read the argument and its model, and found no way to publish two values. It fed both of a member's embedders on
three real SeaweedFS servers, which were killed three times and frozen four times for 30 s. All 1,475 acknowledged updates were served, each at a position of its own.

It broke the fix twice, on real nodes, through votes that dead writers had left. A submission that got no answer landed only with the member's next one,
and so outranked a newer table that had been served in between. And a loser's vote took the place of an object that was lost together with both journals,
so that the loss went unmarked. Embedders now list the ballots every 5 s. A vote that is seen twice is deleted if its object exists, and is published if it is the log's
next object. The last two tests in `late_puts` cover that, and the same feed then held again, with 1,627 updates. A dead leader's vote for a revision waits for the next revision, as a frozen leader's put could. That, and packing, were only read.

A vote still waited while both embedders were down, so a trainer now finishes it before it reads its table (`a_run_finishes_a_dead_embedders_append_before_it_reads_the_table`).

A backup could still catch a loser's vote. If that store was put back, and no journal had the winner's entry, the vote was published in the place of the mark of the loss, and the loss could go unreported.
Before an embedder marks a position as lost, it now deletes the votes there that are not for such a mark. The position is known to have had its object, so none of them can be a chosen one that is still to be published.
An embedder also finishes no abandoned append until a gateway has told it how far the log had come. The test is `a_losers_vote_in_a_backup_hides_no_loss`.
If the vote was the winner's, its entry is given up, and is reported as lost. If it is that of a peer which has missed the restore, the two puts rest on the server's own condition, and an entry that is overwritten comes back from its journal.

Of two embedders that are both fed without a pause, one can wait for as long as the other is busy. It did so before the fix as well.

**Attacked again.** A later review attacked the settling of votes on real nodes, with a small S3 server that stalled 3% of the log's calls for up to 14 s and dropped 3%. It fed both embedders, and killed or froze them 48 times,
44 of those while a vote was in the store. In one of the two runs it also put the store back, to backups taken at such moments. All 80 acknowledged updates were served, each at a position of its own, and no vote was left.

**Cost.** A put that meets no rival takes seven calls one after another and then two deletions, in place of one call. Three of the seven are
writes, and the bytes are sent twice. That lengthens each append to a log of updates and each revision on S3. On three SeaweedFS servers
that shared one overloaded machine, one client's single rows went from 21 to 8 a second, and eight clients' from 93 to 36. Those figures include the cost of the embedders'
journals, and come from one run of 8 s each. Each embedder makes one more listing every 5 s. Stores gain the
folders `updates/log-ballots` and `overlay/entries-ballots`, which are nearly always empty.

**Since 5.0.0** a writer [claims once](../a-slow-store.md), and there are no ballots.

**Heirs.** `a_put_that_lands_late_does_not_overwrite_an_acknowledged_one` stalls each put for the bank's entries, and `a_batch_that_lands_after_its_writer_has_given_up_overwrites_none_and_is_no_loss` one in the log. The log has no votes now, so none can be abandoned or backed up.
