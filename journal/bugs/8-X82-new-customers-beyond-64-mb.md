# X82. `export new-customers` fails beyond 64 MB

**Found** by a tester, a model, in 7.0.0. With 1,050,000 added customers whose IDs had 64 digits, it failed after a minute, and said that no embedder answers.

**Cause.** `GET /v1/new-customers` has no pages, and the client reads no reply of over `MAX_REPLY_BYTES`. It takes that for a failed embedder.

**Open.** No fix has been tried.

**Test**, which is expected to fail: `intake::open_bugs::new_customers_are_listed_although_their_ids_take_over_64_mb`. It runs only with `--run-ignored`, since its first run met a deadlock of the bank's embedder.
