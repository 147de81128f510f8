# K38. A node took an older charter than it had run under

**Found by** the project itself, which listed it as a limit.

**How it showed.** After an amendment, a node that was given the former charter started on it. It then admitted whatever key or member the amendment had removed.

**Cause.** A node checked only the signatures, which never expire.

**Fix.** A node notes its charter's digest on its own disk (`LastCharter`). It starts only on that charter, or on one that lists it among those it amends. So a rival amendment is refused too, since nothing says which of two is the newer. `doctor --config` makes the same check.

**Test.** `a_node_does_not_start_on_an_older_charter_than_it_has_run_under`.

**Cost.** Putting the former file back no longer undoes an amendment. That takes another amendment. A coordinator that must file an earlier amendment again needs an empty `data_dir` for that, as `a_member_that_signed_anothers_new_key_can_be_expelled_before_the_next_version` showed by hanging.

**What no node can know.** One on an empty or old disk, or that has never been given the amendment, takes the former charter. There is no list of revoked certificates.
