# G16. A refusal that came before a request's body closed the connection without saying so

Found by a developer, when Triton's client failed once in the tests on a saturated machine.

**How it showed.** The client sends a request's head and its body apart. A 401 or a 404 came between the two, and its next request on that connection failed with "connection closed".

**Cause.** Over HTTP/1.1, hyper closes a connection if a request's body is dropped before it has come, and the reply does not say that it will.

**Fix.** A public listener goes on reading such a body, and throws it away, if it has at most 64 KiB and comes within 5 s (`cluster/src/net/unread.rs`). The reply does not wait for that.

**Test.** `strangers::a_request_that_is_answered_before_its_body_has_come_leaves_the_connection_open`, in `cluster`.

**Cost.** A stranger's connection can last 5 s longer. It is still the first to go when room is short.
