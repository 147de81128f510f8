# A member's errors showed the bank a secret and a cell (W9)

**Found by** a tester (a model) of training.

**How it showed.** A password in a mistyped `s3.endpoints`, and a cell of a header that had lost its line break, reached the bank's log as the reason for a halt.

**Cause.** The TOML parser quotes a value that it cannot take, a repeated name was quoted before any row had shown the header to be one, and a nested type lists its keys.

**Fix.** `Problem::private_words` names those parts, beside an S3 server's words. A trainer logs them itself, and tells the bank the rest.

**Test.** `a_slip_in_a_members_files_shows_the_bank_no_secret_and_no_cell`.

**Cost.** The member reads those words in its trainer's log, or in `doctor`.
