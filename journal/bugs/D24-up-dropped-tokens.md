# D24. A second `up` dropped the user's tokens

Found by the review of 1.0.0.

**How it showed.** Tokens that had been added to `tokens.toml` were gone after the next `up`. A trial token that had been withdrawn came back too.

**Cause.** `up` always wrote the file afresh.

**Fix.** A later `up` leaves the file alone. The first adds its two tokens to any that are there.

**Test.** `nothing_overwritten::a_second_up_leaves_the_tokens_as_the_user_left_them`.

**What failed.** Nothing else was tried.

**Attacked.** An independent review left only a token of its own in the file, and ran `up` again. The cluster started, and the file was unchanged.

**Cost.** `up` no longer mends a broken `tokens.toml`, unless the user deletes it.
