# X87. One lost call holds erasures up for five minutes

**Found** by a tester, a model, in 7.0.0. The leader's calls to the bank's folder in 2 s never returned. After 50 s an erased customer was still scored, and the leader still led.

**Cause.** The writer of entries awaits one call, whose only limit is a folder's five minutes. The leader's probes are new calls, which succeed, so no standby takes over.

**Open.** No fix has been tried.

**Test**, which is expected to fail: `serving::open_bugs::one_lost_call_to_the_leaders_folder_holds_up_no_erasure`. It has no standby, to which a busy machine could give the lead.
