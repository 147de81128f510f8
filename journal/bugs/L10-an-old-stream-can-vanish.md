# L10. An old stream can be taken out of the store unnoticed

This bug is open. Found by a developer while fixing [L8](L8-a-stream-could-be-rewritten.md).

**How it shows.** Someone who can write to the bank's store deletes a stream and its entry in the index, and may add another in its place. If 4,096 streams have begun since, which takes ten gateways about a year, `--check` passes.
An accident does not do this, since the index lies apart from the decisions.

**Cause.** Outside the store, only the ledger knows which streams there have been, and it keeps the latest 4,096.

**Why it is still open.** The ledger cannot keep every name: a mirror that keeps restarting begins a stream every few seconds at each gateway, and a full ledger stops everything. A whole fix keeps the older names in the store,
as a chain whose last digest is in the ledger, and must mend that chain when either is put back. That has not been built. Write-once retention on the store prevents the deletion.

**Test.** `decision_log::a_stream_is_known_outside_the_store_however_many_have_followed_it` is expected to fail.
