# X90. After a site's loss, changes are reported as served only after a lease

**Found** by a tester, a model, in 7.0.0. The surviving gateway served an erasure within about a second, and `/v1/served` said so after about 65.

**Cause.** `Gateways::dismiss` ends a silent gateway's lease only if every mirror can be told, and the lost site's cannot.

**Open.** No fix has been tried.

**Test**, which is expected to fail: `serving::open_bugs::an_erasure_waits_for_no_lease_after_a_site_is_lost`.
