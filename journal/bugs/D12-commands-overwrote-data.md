# D12. `synth` and `monitor` overwrote the user's data

Found by the review of 1.0.0.

**How it showed.** `synth --out data` replaced a real `data/bank.parquet`, and `monitor --outcomes F --out F` replaced the outcomes with its page (`commands_overwrite_members_tables.py`).

**Cause.** Neither looked at what it was replacing.

**Fix.** `synth` names itself in the `created_by` of each Parquet file. Before it writes anything, it refuses if any file that it would replace lacks that mark. `monitor` refuses an `--out` that is its input, by the check that `grade` had.

**Test.** `nothing_overwritten::synth_replaces_only_its_own_files` and `nothing_overwritten::monitor_does_not_put_its_page_in_the_place_of_the_outcomes`.

**What failed.** Nothing else was tried.

**Attacked.** An independent review ran `synth` over a history's table, a folder of partitions and a CSV file, and over a table with `--streamed`. Nothing was lost.
It broke `monitor` twice: the page replaced outcomes that were called `monitor.html`, which is its usual name, and outcomes to which `--out` was a hard link. Both are now refused, and the test of `monitor` covers them.

**Cost.** Files from an earlier release of `synth`, and those that a script has rewritten, must be deleted before `synth` runs there again.
