# G13. The Python client sent application IDs as floats

Found by the review of 1.0.0.

**How it showed.** pandas makes floats of an integer column with a null. `score_frame` then sent 1001 as "1001.0", and large IDs lost digits, so the decision log could not be searched by them.

**Cause.** The column was turned into text whatever it held.

**Fix.** A float among the IDs is a `TypeError`, as it is for customers, and the error says how to read the column. A column with only nulls still passes.

**Test.** `test_application_ids_that_have_turned_into_floats_are_refused`, in the client's `test_client.py`.

**What failed.** Nothing else was tried.

**Attacked.** An independent review gave the function eleven kinds of column. Integers with a null in a categorical column still became "1001.0", and large ones lost digits. They now keep their digits, and the same test checks that.

**Attacked again.** A later review drove the client from twelve threads, over HTTP/1.1, HTTP/2 and TLS, while each gateway in turn was killed, stopped or frozen during a roll-out. None of about 85,000 calls failed, was out of order,
had a wrong risk or took a version back.

**Cost.** None.
