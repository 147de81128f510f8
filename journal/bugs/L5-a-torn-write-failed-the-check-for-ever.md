# L5. A torn write made `--check` fail for ever

Found by the review of 1.0.0.

**How it showed.** In `torn_write_leaves_log_check_failing.py`, half an entry was added to a killed gateway's segment. No answer was lost, but the stream stayed `unclosed`.

**Cause.** A torn last entry looks just like damage to an acknowledged one, so the gateway rightly wrote no closing record, and nobody else could.

**Fix.** Nothing beyond [L1](L1-a-lost-disk-lost-answers.md), whose mirrors close the stream. It stays `unclosed` only if a mirror's copy is torn or lost too ([L25](L25-a-lagging-mirror-closed-a-stream-short.md)).

**Test.** `a_mirror_closes_a_stream_that_a_loss_of_power_has_torn` in `decisions`, which sees the gap before the mirror has sent its copy, and none after.

**Attacked.** An independent review killed every gateway and mirror at once under load and wiped a gateway's disk, and the log was whole. It tore no write of its own, but damage to an earlier segment
gave the false gap that [L1](L1-a-lost-disk-lost-answers.md) tells of, which is fixed.

**Cost.** None of its own.
