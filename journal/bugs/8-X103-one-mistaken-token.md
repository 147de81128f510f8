# X103. One mistaken token kept every gateway from restarting

**Found by.** A tester, a model, in 7.0.0.

**How it showed.** A running gateway skipped the entry in silence, and exited at its next start. An intake gave 503 for every token at once.

**Cause.** Only the gateway's periodic look judged each entry by itself. The start, the intake and the command line failed on the first fault.

**Fix.** Whatever uses a token skips the mistaken entries. A gateway's heartbeat has their number, which `status` and the console show. It has no text, since a parser's message may quote a token. An embedder starts even if its file of tokens is unreadable, and a trainer even if its file of reason codes is, which was the same mistake. `doctor` still fails all of these.

An intake's mistaken entry shows in its log and in `doctor`, but not in `status`. A node that has turned down a renewed certificate still cannot start with it, having no other, and only its log and `doctor` say so.

**Test.** `operators_files::a_mistake_in_a_file_that_is_read_again_and_again_stops_no_node_from_starting`.

**Cost.** None.
