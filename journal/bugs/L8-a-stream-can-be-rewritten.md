# L8. Whoever can write to the bank's store can rewrite a stream

**How it shows.** A forger changes a file, and then each later file of its stream and the closing record, so that each names the new digest of the one before. `--check` passes.
If a node with a damaged disk began its chain again, and no other node's copy of the next file reached the store, the one file before it is enough.

**Cause.** The chain ends in the store, and nothing outside the store knows a digest.

**Why it is still open.** The ledger could be told each closing record's digest. But it keeps only 4,096 streams, a gateway that crashes tells it nothing, and after damage to one disk the search
may rightly follow another node's chain, which would then be a false gap for ever. A whole fix has each node sign its closing records, under keys that can still be checked after every rotation,
and compares the decisions of rival chains. That has not been built. Write-once retention on the store prevents the forgery.

**Tests.** `a_stream_that_is_rewritten_with_its_closing_record_is_a_gap` and `a_file_that_is_rewritten_before_a_chain_that_was_begun_again_is_a_gap` in `decisions` are expected to fail.
