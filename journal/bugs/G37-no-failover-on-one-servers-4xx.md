# G37. The Rust client and `update` did not fail over from a fault that one server gave as a 4xx

Found by an independent tester of the clients.

**How it showed.** Through an ingress that had lost its route and answered 404, 143 of 300 calls went unanswered beside a healthy gateway. A page of maintenance did the same. And every `update` failed while one embedder alone had an old file of tokens, or a broken TOML file.

**Cause.** Every status but 429 and 5xx counted as an answer, whatever its body. An embedder gave 409 for a fault of its own machine.

**Fix.** A reply that has not the shape of a gateway's counts as that gateway's failure. `update` ends on a 401 only if every embedder gives one, and a broken TOML file gives 503. Other refusals still end the call, since another embedder may only be unaware of their reason.

**Tests.** `the_client_passes_over_a_proxy_that_has_lost_its_gateway` and `an_update_passes_over_an_embedder_that_alone_does_not_know_the_token`, in `load`, were seen to fail without the fix.

**Attacked.** At first one 401 ended the call after a round, although the sound embedder had only stalled. The test now has that too. A proxy's JSON that has an `error` of its own still passes for a gateway's.

**Cost.** If every embedder's TOML file is broken, or the token is wrong while one is down, `update` says so after 3 s, but gives up only after a minute.
