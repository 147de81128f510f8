# U87. An update that came just after `train` was held to the columns of the replaced version

**How it showed.** On a loaded machine, `a_version_that_cannot_read_an_update_counts_its_member_as_missing_for_that_customer` failed once. `train` had returned with a version that lacked a column, and the next update was refused for lacking it.

**Cause.** An embedder learns the served version from the next ping, which can come after `train` has returned.

**Fix.** Before it refuses rows, an embedder whose store has a later version waits up to 2 s to be told of it. If it is, it answers 503, and the client sends them again.

**Tests.** That test shows the bug only by chance. `an_update_is_not_refused_at_once_for_a_column_that_a_later_version_has_dropped`, in `intake/nights.rs`, stops the gateways so that the ping is late.
On a slow machine it shows only that the embedder waits.

**Cost.** While a signed version waits to be served, such a refusal takes 2 s.
