# TC4. `score_frame` gave rows other rows' products

**Found** as a lead in the review of 7.0.0, and shown by a tester (a model). With a sorted frame and `product=df["product"]`, 206 of 400 rows got another product, and 14 were wrongly approved. `score_many(frame)` scored the column's name, and `erase({"customer_id": [...]})` erased it.

**Cause.** A Series was read as a list, and a frame or a dictionary as its keys.

**Fix.** `score_frame` pairs a Series by its index, and refuses one that lacks a row's label. `score_many` has no index of its own, so it refuses Series whose indexes differ. One test, for both clients, refuses whatever would give letters, keys or names.

**Cost.** A program that passed a Series with an unrelated index, such as a fresh one beside a filtered frame, must pass a list.

**Test.** `clients/python/tests/test_arguments.py`.
