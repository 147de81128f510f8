# S1. Two puts took one name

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
put counts any more, and never by age. Until its name is taken, a dead writer's vote may be published by the next writer, just as its put might
have landed late. A vote's name holds its digest, so a damaged one is named in an error and never published. Members' quotas cover only the folders
of runs, which have no ballots.

**Tests.** `late_puts` in `cluster` stalls each of a writer's puts in turn, in a server that looks first and writes later. The model check
`exhaustive::ballots` runs the real state machine with two and three writers, listings that are not snapshots, deletions and late puts. It also
shows that leaving out the adoption, the second listing or the last look breaks the agreement.

**What would not do.** Reading back cannot work, since the overwrite may be minutes late. One round of ballots is not enough either: of three
writers, one that sees both the others cannot tell which of them may have won. Neither was built.

**Cost.** A put that meets no rival takes seven calls one after another and then two deletions, in place of one call. Three of the seven are
writes, and the bytes are sent twice. That lengthens each append to a log of updates and each revision on S3. It was not measured. Stores gain the
folders `updates/log-ballots` and `overlay/entries-ballots`, which are nearly always empty.
