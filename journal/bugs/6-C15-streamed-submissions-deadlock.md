# Streamed submissions on one connection stalled each other (C15)

**Found by** a tester (a model) of the clients.

**How it showed.** Of three streamed bodies of 1 MB on one HTTP/2 connection, some got 503 "the body stalled" after 10 s.

**Cause.** Two took all the room, as in [C14](6-C14-slow-uploads-stop-erasures.md). The third waited unread, and its bytes filled the connection's window.

**Fix.** That of C14. Over HTTP/2 a body never waits for room, and gets 503 if there is none.

**Test.** `streamed_submissions_on_one_connection_do_not_stall_each_other`.

**Cost.** Over HTTP/2, a submission is refused while others hold 256 MB and one more has overflowed. Over HTTP/1.1 it waits.
