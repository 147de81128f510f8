# K39. One token could fill the log's disk, and stop every other

**Found by** the project's own reading of its quotas, and shown by a tester (a model) of suspected losses.

**How it showed.** With the store and a gateway's disk cut to 100 MB, one token scored within its quota until both were full. Another was then refused.

**Cause.** Quotas limited rates, and no token had a share of the room.

**Fix.** A token may hold, of the decisions that wait for the store, four times the room that is left. Beyond that it gets 429, and is named for `log_room`.
The outbox's files say whose they are, so a restart renews nothing. Each mirror reports its room with every sync, since it holds all gateways' decisions and may fill first. A token is refused only if the disks with room for it could not release an answer, so one full disk of three still costs nothing.

**Test.** `a_token_cannot_take_the_room_that_another_needs_in_the_log`, and `backlogs.rs` in `decisions`, which has the mirror and the restart.
The first used to fail writes on a disk that still claimed to be empty, which no real disk does and no share could foresee. It now mounts a small one, and so needs `unshare`.

**Cost.** A bank with one busy token outlasts an outage of the store for a fifth less time. Three columns of each file are read once more, and the whole outbox at a start. A mirror's reply has one more field.

**A restart renewed the bursts** of `decisions` and `applications`, which take hours to earn, so each was worth 18 GB of the store. A gateway now writes what is used to its disk, each second and as it stops, and the time that it is down earns nothing. It writes nothing while every token is within a hundredth of its bursts. The test is `a_restart_does_not_renew_a_tokens_allowance`.

**No quota can keep a token from filling the store in the end.** Every answer must be logged, nothing deletes a decision, and an honest lender may send at its rate for ever. Its requests can be the very ones that a flood sends, so a rule that stops one stops the other. S3 does not state its room either. `quota_factor` bounds the growth, and once the store is full the share of the disks applies.

**What is left.** Segments count against the room but against no token until they are converted, so a disk needs a fifth of its room to hold a few seconds of them. After a restart a token's share is undercounted until the outbox has been read. A gateway whose own disk has failed has no outbox, and limits nobody. A client with no token can still take a gateway's core with handshakes. A token comes only after the handshake, so until then a flood through a shared address cannot be told from the honest clients there. Nothing new was tried for it.

**A looser test.** A reviewer (a model) noted that the flood now waits for its segments to be converted. So nothing tests a flood that fills the disk with segments alone.

**Copies in `sent` filled the disk too.** On a busy machine the case broke in five runs of five, one of them on the build before the restart's fix. The gateway's 100 MB held 77 MB of `sent`, which was sorted out only once a minute. That round now begins as soon as those files take a third of their room. The test is `only_files_that_crowd_the_disk_call_for_an_early_round`.
