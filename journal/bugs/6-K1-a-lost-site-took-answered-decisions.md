# K1. A lost site took answered decisions while the far mirror was late or away

**Found by** the project's own fault runs, and shown again by a tester (a model) of the known bugs.

**How it showed.** With the far mirror down for 8 s and the near site then lost, 484 of 2,120 answered decisions were not in the log.

**Cause.** After 100 ms a stream made do with any two copies. A stream that began with no far mirror, as at a gateway's start, never asked for a second site at all.

**Fix.** A gateway with a `site` releases an answer only once two disks have it and either they are on both sites, or the store has it too. If neither is in reach it refuses, and is not ready. See [the design](../the-store-stands-in.md).

**Test.** `sites.rs` in `decisions`, of which five of six were seen to fail, and `a_site_that_is_lost_while_the_far_mirror_is_away_takes_no_decision_with_it`. The model now counts any loss with one site as a loss.

**Cost.** While the far mirror is over 60 ms late or away, answers wait for a put, and a gateway makes up to 100 a second. The mirrors delete those objects, and read and put each usual file once more.
Scoring stops if the far mirror and the store are both away. A bank on one site that names a `site` waits for the store on every answer.
The call to a mirror has changed, segments and closing records have one more field, and the store has `decision-spares/`. A stream that had no far mirror stays `unclosed` if its site is lost.
