# X106. Python waited out its deadline on an ID that it could not send

**Found** by a tester (a model) in 7.0.0. `update(frame, id="löhne-märz")` sent nothing, and after 90 s raised `Unavailable`, with the advice to send it again.

**Cause.** The HTTP library's `ValueError` for a header was caught as a reply that is not JSON.

**Fix.** An ID or a token that cannot be a header raises `ValueError` before any call, in both clients.

**Cost.** None.

**Test.** `test_an_id_or_a_token_that_cannot_be_sent_is_not_taken_for_an_outage`.
