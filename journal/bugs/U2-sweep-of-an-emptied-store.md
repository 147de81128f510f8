# U2. A sweep deleted acknowledged updates when the store listed no manifest

Found by the review of 1.0.0.

**How it showed.** In `update_is_swept_away_after_a_store_was_emptied.py`, payroll's store is emptied while its embedders stay up. It then hands in rows, which are
acknowledged and served. The next version lacked them, and nothing reported a loss.

**Cause.** The sweep began with "every kept version's table contains all that is served", and lowered that for each manifest that the store listed. With no manifest, nothing lowered it.

**Fix.** The sweep does not run unless the store lists the served version among the kept ones. So that version's start always bounds what counts as contained, and
no row is judged against rosters that have gone missing. Loose segments are still packed meanwhile.

**Test.** `intake::sweeps::a_store_that_lists_no_version_is_not_swept`.

**Attacked.** An independent review read the sweep, and put a member's store back on real processes, to before the served version and a mark of dropped rows. The journals put the log back, and three more versions had the right rows. It found nothing. It tried an emptied store only by the case.

**Cost.** While a store lacks the served version, erased customers' rows stay in its log. The `train` that such a store needs anyway ends that.
