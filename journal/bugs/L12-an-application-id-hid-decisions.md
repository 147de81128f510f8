# L12. A client's application ID could take others' decisions out of the log

Found by an independent tester of [S3](S3-small-files-filled-the-etcd.md)'s fix, which had caused it.

**How it showed.** One token sent two batches with crafted IDs, and 500 honest answers followed. Once a mirror had joined that stream's files, all 500 were left out as damaged, and `--check` failed for good. Their bytes were still there.

**Cause.** The reader of a joined file's contents did not stop where they end, and read on into the first files. Parquet can put a line break before and after an ID, so an ID could pass for a line, and name a file that outranked the real one.

**Fix.** It stops at the empty lines after the contents, or at the first file's magic word if those are damaged.

**Test.** `joined::what_a_client_has_put_in_a_file_is_no_line_of_the_contents`, in `decisions`.

**Cost.** None.
