# C61. Waiting submissions kept their decoded rows

**Found by** a tester (a model) of the clients.

**How it showed.** Sixty callers each sent 1.5 MB of Parquet, which decodes to 96 MB. The embedder grew to 8.8 GB, although the manual gave a limit of 800 MB.

**Cause.** Room is counted in bytes as they were sent. Each call kept its decoded rows until its reply, which needs only their IDs.

**Fix.** A call keeps only the IDs. It holds one of the two parsers until its cells are compressed and freed.

**Test.** None measures the memory.

**Cost.** At most two files are being decoded or compressed at once, and an erasure waits its turn behind both steps.

**What stays.** Compressed cells, IDs and keys take no room. A repair's file stays decoded without a parser while it waits for the store. `docs/limits.md` says so.
