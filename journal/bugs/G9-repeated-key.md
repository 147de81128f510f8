# G9. A repeated key in a request was scored silently

Found by the review of 1.0.0.

**How it showed.** Two `amount`s in an application, or two `customer_id`s inside a batch, got 200 for the last (`repeated_application_field_is_scored_silently.py`).

**Cause.** `application` and `applications` were read as loose JSON, which keeps the last of two equal keys.

**Fix.** They are read with the strict reader that `review verify` already had, which has moved to `gateway/src/strict_json.rs`. The request gets 400, and the error names the key.

**Test.** `edge::request::tests::a_key_that_appears_twice_is_refused_at_any_depth`, in `gateway`.

**What failed.** Nothing else was tried.

**Attacked.** An independent review sent repeated keys at the top of a request and of a batch, inside a batch's application and inside a `/v2` input, and 100,000 nested brackets. Each got 400.

**Cost.** Such requests are now refused.
