# U130. A feed of strangers' rows looked like a backlog

**Cause.** A row for someone whom the version lacks waits for the coordinator's next question, in case the bank has just added them. Under a steady feed every reply stopped short of such a row,
and after 5 s of that, `status` said that the member was working through a backlog. No update was late.

**Fix.** The reply says when that is its only reason for stopping short. Its test, `a_steady_feed_of_strangers_rows_is_no_backlog`, fails without that.
