# J5. `erase` ignored the bank's `id_form`

**Trigger.** The bank's table writes `100-001`, and its `id_form` removes the hyphen. `update` took that form. `erase 100-001` succeeded with a warning, and erased nobody.

**Cause.** An erasure's IDs were hashed as they came.

**Fix.** The embedder puts each through the form, which covers the command, HTTP, Python and `repair lost-updates`. It erases the ID as it was written too, since a kept version may be from before the form. Doing that only if the served version has such a customer would miss older versions, and would let a retry erase others than its first attempt did. An ID that may be a float, and so a neighbour's, is refused. A customer is counted once, and is `unknown` only if no form of the ID is known.

`repair former-erasures` goes through no embedder, and would have kept only the written form of a lost erasure. Runs now keep each `id_form` under `described/id-forms`, and the command names its customers in all of them.

**Cost.** An ID that the form changes takes two hashes in the register. An erasure now needs the table's TOML file at the embedder, as an update does, and gets 503 without it.

**Test.** `intake::id_forms`, and `source::lone_id`.
