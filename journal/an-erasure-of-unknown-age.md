# An erasure of unknown age

**The problem.** The audit under real losses of power flagged 41 replies as breaking `RepliesFollowTheTable`. Each was a 503 that named a version, with only the bank missing. The audit allowed that only for a customer whose erasure was waiting while some update of the bank's had waited 60 s.

**What they were.** All 41 were for three customers, each after a loss of power at every machine. Each customer's own erasure had been acknowledged before the embedders came back, was not yet served, and was 14 to 35 s old. The same three got 29 refusals inside batches.

We also read the kept replies about added customers, for 75 s after each of the six such faults. Nobody else was refused with a member missing. 602 were degraded, and each of those customers had a waiting update of their own, at the bank or at every member that was named. For 106 of them, those updates were from before the restart. The replies about the sealed roster's customers were not kept. The audit found no such refusal among them, but it does not ask why an answer is degraded just after a fault.

**Cause.** An embedder measures a wait by its own uptime. One that finds an update in its store as it starts cannot know its age, and reports it as overdue. That is so for any update, and [has been since 4.0.0](costs-of-release-4.md). The gateway's own restart plays no part.

| option | verdict |
|---|---|
| Count the wait from the restart | The same mistake as [U30](bugs/U30-a-wait-was-counted-from-the-first-sighting.md): each restart gives another minute in which an erased customer is scored. |
| Store a date with the update | A wrong clock would then have an erased customer scored. |
| Keep the rule, and say it | Chosen. It touches only customers whose served row is already out of date. [The manual](../docs/serving.md#revisions) now says so. |

**The audit.** It now also allows the refusal if the customer's own erasure was sent before the end of a fault that restarted all of the bank's embedders, and the reply came after that. `an_erasure_is_overdue_early_only_if_every_embedder_of_the_bank_has_restarted_since` plants nine violations round that edge. The fault log must list `bank-embedder` as `silenced`, which that run's did not, so we checked its 41 replies against the rule with a script.

**Since 8.0.0** an age outlasts a restart on the same boot, and that exception is gone: see [X88](bugs/8-X88-restarts-make-a-fresh-update-overdue.md).
