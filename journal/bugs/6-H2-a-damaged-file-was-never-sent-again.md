# H2. A damaged file of decisions was never replaced from the nodes' copies

**Found by** a tester (a model) of the serving core.

**How it showed.** One bit of a file in the store was flipped. Its 500 decisions were still out of the log 150 s later, although three running nodes had the file intact.

**Cause.** The nodes compared only names with the store.

**Fix.** `mender.rs` also reads files back: loose ones, joined ones, closing records and indexes. Each round takes its turn at 512 files or 128 MiB, and reads every file whose copy is about to go. The text of a `damaged` gap names the remedies.
The joiner was left as it is, since the turns come to a file that it has passed over.

**Test.** Both tests of `mending.rs` in `decisions` waited in vain without the fix.

**Cost.** Each gateway and mirror reads that much from the store every minute, and each file once more. With a full `sent`, damage may wait an hour or more for its turn. A copy still goes unchecked if the store does not give its file within a minute, since the disk must not fill.
