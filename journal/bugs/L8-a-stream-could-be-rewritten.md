# L8. Whoever could write to the bank's store could rewrite a stream

Found by the review of 1.0.0, from the code.

**How it showed.** A forger changed a file, and then each later file of its stream and the closing record, so that each named the new digest of the one before. `--check` passed.
If a node with a damaged disk had begun its chain again, the one file before that was enough.

**Cause.** The chain ended in the store, and nothing outside the store knew a digest.

**What was not chosen.** The ledger could be told each closing record's digest. But a gateway that crashes tells it nothing, and after damage to one disk a search may rightly follow another node's chain.
Signatures under the nodes' own keys would give each node other bytes to store, and could not be checked after a rotation.

**Fix.** A gateway makes an Ed25519 key for each stream, and ends the stream's name in 128 bits of the public key's digest. The mirrors get the secret when the stream begins. Every file and the closing record are signed with it (`decisions/src/signing.rs`).
All copies still have the same bytes, and the name, which the ledger has from the start, is all that a reader needs. A file that fails is an `unchained` gap, and a closing record that fails is ignored.
The secret is only in the headers of segments, so a damaged segment goes to the store with zeros for its header.

A forger can now only take a whole stream away and put another in its place. That shows as a missing stream, with the limits that [L10](L10-an-old-stream-can-vanish.md) describes.

**Tests.** `a_stream_that_is_rewritten_with_its_closing_record_is_a_gap`, `a_file_that_is_rewritten_before_a_chain_that_was_begun_again_is_a_gap`, `files_that_another_key_has_signed_pass_only_in_a_stream_from_before_signatures`
and `a_damaged_segment_does_not_take_its_streams_secret_to_the_store`, in `decisions`. The test of a damaged segment now expects those zeros.

**Cost.** A stream's name is 24 characters longer, and a file 96 bytes. Writing or reading a file takes one more hash of it, and one signature or its check. The call to a mirror has a new field.
Streams that 1.0.0 wrote have only their chain.
