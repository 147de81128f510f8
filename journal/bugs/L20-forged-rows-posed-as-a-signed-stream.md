# L20. Rows in an unsigned stream could pose as those of a signed one

Found by an independent tester of the fix of [L18](L18-a-forged-file-silenced-explain.md).

**How it showed.** A forged row named today's signed stream, and lay in an old day's folder under a stream name in the form of release 1.0. `explain` showed its approval in place of the true referral, and warned of nothing.

**Cause.** A stream of that form needs no signature, and nothing compared the stream that a row names with that of its file.

**Fix.** A file with a row that names another stream is an `unchained` gap, whoever has signed it. `explain` and `notice write` warn of every such gap.

**Tests.** `a_file_whose_rows_name_another_stream_is_forged_even_where_no_signature_is_due`, in `decisions`, was seen to fail without the fix.
`files_that_another_key_has_signed_pass_only_in_a_stream_from_before_signatures` made its stream of release 1.0 by renaming a folder, which is this very forgery. It now writes the files again with that stream's name in their rows, and asserts what it did before.
An independent tester showed that this made it weaker. The new check of the rows gives its gaps whatever the signature, so no test failed if a file could be signed with any key.
Their test, `a_file_counts_as_signed_only_by_its_own_streams_key` in `decisions/src/signing.rs`, does fail then.

**Cost.** A search compares one more text for each row.
