# M21. A malformed head bought a thousand interim heads

Found by an independent review of the fix of M2.

**How it showed.** [M2](M2-calls-that-are-never-read.md)'s guard allows a server one head for each call. An independent review's server sent a malformed head for a call that had never been made, and then 1,000 interim heads,
eight times over in one reply, and was not hung up on. HTTP/2's own limit would have allowed 16,384 such rounds on one connection.

**Cause.** The guard took the server's word for how many calls there had been, and trusted HTTP/2 to hang up on a lie. But `h2` answers a malformed head by resetting its stream, even one that was never opened.

**Fix.** `net/heads.rs` also follows the frames that the node sends, and hangs up at any head for a call that it has not made.

**Test.** `hostile::a_malformed_head_for_a_call_that_was_never_made_buys_no_interim_heads` in `cluster`.

**Cost.** A node reads nine bytes of each frame that it sends to a member.
