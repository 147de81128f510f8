# The commands sent tokens and rows to another machine in the clear (C10)

**Found by** a tester (a model) of the clients.

**How it showed.** With `http://` for another host in `updates.toml`, `tribunal update` sent its token and the raw cells there.

**Cause.** The Rust client lacked the check that Python's, the ledger's and the S3 client have.

**Fix.** It refuses such a URL, by the same function.

**Test.** `no_token_or_row_is_sent_to_another_machine_in_the_clear`.

**Cost.** None that the manual allowed.
