# C2. A `Decimal` ID updated another customer

**Found by** a tester (a model) of the clients.

**How it showed.** Fifty dictionaries with `Decimal` IDs of 16 digits were reported as served, and changed fifty other customers.

**Cause.** The client wrote a `Decimal` through a float, and the embedder dropped the `.0`.

**Fix.** The client writes its digits. Wherever a fraction is dropped from an ID, one of 2^53 or more is refused.

**Test.** `test_a_decimal_is_sent_as_a_number_with_its_own_digits`, in the Python client, and `meanings::an_id_that_a_float_may_have_rounded_is_refused`, in `data`, were seen to fail without the fix.

**Cost.** Such IDs must be exported with no fraction, even from an exact type.

**What a tester (a model) of the fix found.** `Decimal("100042.0000")` kept its scale, and so became another ID. A whole `Decimal` is now written with no fraction, which `test_a_decimal_is_sent_as_a_number_with_its_own_digits` checks.
