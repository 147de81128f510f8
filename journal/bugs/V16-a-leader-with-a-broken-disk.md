# V16. A leader whose own disk was full or broken paused the run for ever

Found by the review of 1.0.0.

**How it showed.** With 700,000 customers, a leader whose disk took no large file kept the lead and paused the run. Its healthy standby trained only once the leader was killed (`leader_with_a_broken_disk_keeps_the_lead.py`).

**Cause.** The cache fell back to memory only for files of up to 16 MB.

**Fix.** A coordinator now holds the run's inputs in memory, as [V5](V5-a-cached-file-goes-bad.md) describes, so it needs no disk.

**Test.** The coordinator's `a_leader_whose_disk_is_broken_loads_a_large_list_of_customers`, which fails if the inputs are read in place.

**Attacked.** The independent review of V5 found that this bug had no test that failed without the fix, so that one was added.

**Cost.** That of V5.
