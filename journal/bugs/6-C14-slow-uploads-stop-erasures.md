# Two slow uploads stopped erasures (C14)

**Found by** a tester (a model) of the clients.

**How it showed.** With two chunked uploads of 3 KB trickling in at each of the bank's embedders, `erase` failed after 120 s.

**Cause.** A body of unknown length reserved 256 MB of the 512 MB before its first byte, and others waited for that without end.

**Fix.** A body takes room as its bytes come, from 256 MB that all share. When that runs out, one body at a time moves to a room that fits the largest, so half-read bodies cannot block each other. Erasures have 32 MB of their own. What a small body may grow to is reserved only once it has come.

**Test.** `slow_uploads_hold_up_no_erasure`, and those in `intake/body.rs`.

**Cost.** The bound on bodies' bytes is 544 MB, and 256 MB more stands for the growth of small ones. Both used to be within 512 MB. 128 small Parquet bodies are taken at once, and not 256.
