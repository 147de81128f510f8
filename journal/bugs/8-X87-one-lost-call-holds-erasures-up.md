# X87. One lost call held erasures up for five minutes

**Found** by a tester, a model, in 7.0.0. The leader's calls to the bank's folder in 2 s never returned. After 50 s an erased customer was still scored, and the leader still led.

**Cause.** A call to a folder had no limit but five minutes. The leader's probes are new calls, which succeeded, so no standby took over.

**Fix.** Any node repeats a read, a listing or a put that a later call has overtaken, once it has taken 3 s more than three times the last of its kind. If the process makes no later call, [a probe stands in](8-UG1-a-gateways-lost-call-is-not-repeated.md). A put that succeeds first deletes the other attempts' drafts, so none can land after it has returned. In the case the erasure was served after 3.9 s.

A limit on the writer of entries alone would have left the leader's other calls, such as its copies of the record. Giving up the lead would have it load the alerts again.

**Cost.** A folder that hangs gets no repeats, and one probe from each process every 2 to 8 s. One whose writes turn slow gets a repeat of the first ones, for at most four calls at once: 21 attempts for 20 writes of 5 s.

**What still passes.** A deletion is not repeated, since a late one could remove what was put since. A lost one still takes five minutes.

**Tests.** `serving::stalls::one_lost_call_to_the_leaders_folder_holds_up_no_erasure`, and those in `cluster/src/store/{lost_calls,folder}.rs`.
