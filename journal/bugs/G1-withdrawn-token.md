# G1. A withdrawn token kept working

Found by the review of 1.0.0.

**How it showed.** A token that had been taken out of a gateway's file still got answers and receipts, if the file was left empty, was deleted, or had a mistake in any other entry (`withdrawn_token_keeps_working.py`). The gateway stayed ready.

**Cause.** One faulty entry made the whole file an error, so did an empty file, and after any error the gateway kept its old tokens for ever.

**Fix.** A token now works only while the file can be seen to list it. `Tokens::sift` judges each entry by itself, and the gateway applies the sound ones. A token that is listed twice is dropped both times, since the entries may grant different things.
An empty file has no tokens. If the file cannot be read or parsed, or reading it hangs for 5 s, the gateway forgets all tokens, is not ready, and answers 503, so that clients try another.
The file may be half written, so one that is empty or faulty is read again after 250 ms before it is believed. A node still refuses to start on a faulty file.

**Test.** `edge::withdrawal::a_withdrawn_token_stops_working_whatever_is_left_of_the_file`. The end of `edge::security::tokens_rotate_without_a_restart` expected the old tokens to outlive a broken file. It now expects 503, and still that no secret reaches the log.

**What failed.** Nothing else was tried.

**Attacked.** An independent review ran a gateway whose file became a folder, a dangling link, bytes that are not text, comments alone, a misspelt table, a repeated entry and a pipe that hangs. The withdrawn token stopped working each time, and rewriting the file in place all the while cost a lender nothing.
It broke one thing: `up` made the operator's token the digest of the trial's, so whoever had stolen the trial's could work out a second token that outlived its withdrawal. The two are now drawn separately (`edge::withdrawal::the_operators_token_is_not_the_digest_of_the_trials`). A file that an earlier `up` wrote still has the old pair, so replace both there.
The time limit now has a test, `edge::withdrawal::no_token_outlasts_a_read_of_the_file_that_hangs`. A gateway answers 503 until the read that hangs has ended, even if the file is replaced meanwhile. A full pool of threads was not tried.

**Cost.** Availability: a typing mistake that breaks the file's TOML stops every gateway that reads it, until it is mended. In the protocol, a 503 from `/v1` may now have an `error` in the place of an answer, which `/openapi.json` says.
