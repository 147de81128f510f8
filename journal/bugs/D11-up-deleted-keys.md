# D11. `up` deleted keys that it had not made

Found by the review of 1.0.0.

**How it showed.** After `keys new --keys DIR/keys/bank`, `up --dir DIR` deleted the secret and the authority without a word, even if it then failed on the tables (`up_deletes_keys_that_it_did_not_make.py`).

**Cause.** In a folder with no charter, `up` took any keys for what a failed `up` had left. `amend --admit` did the same with a folder that had no card.

**Fix.** Both now refuse a folder of keys that is not empty. So that a failed `up` can still be tried again, it looks at the tables before it makes any keys, and if it cannot draft a charter it removes the keys that this very call made.

**Test.** `nothing_overwritten::up_keeps_the_keys_that_it_finds_and_takes_back_only_its_own`.

**What failed.** We thought of a marker in each folder that `up` makes, and did not build it. A marker would stay beside keys that were later copied over it, and would let `up` delete keys that had signed versions, once their charter was lost.

**Attacked.** An independent review ran `up` over keys of the last member, a folder with one hidden file, a link to keys elsewhere, a file in a folder's place, and a whole cluster whose charter was lost. It refused each and changed no file. An `up` that failed on its terms left no keys. `amend --admit` was only read.

**Cost.** After an `up` that is killed between making the keys and writing the charter, the user must move the keys away, as the error says.
