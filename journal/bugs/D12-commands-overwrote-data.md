# D12: `synth` and `monitor` overwrote the user's data

**How it showed.** `synth --out data` replaced a real `data/bank.parquet`, and `monitor --outcomes F --out F` replaced the outcomes with its page (`commands_overwrite_members_tables.py`).

**Cause.** Neither looked at what it was replacing.

**Fix.** `synth` names itself in the `created_by` of each Parquet file. Before it writes anything, it refuses if any file that it would replace lacks that mark. `monitor` refuses an `--out` that is its input, by the check that `grade` had.

**Test.** `nothing_overwritten::synth_replaces_only_its_own_files` and `nothing_overwritten::monitor_does_not_put_its_page_in_the_place_of_the_outcomes`.

**What failed.** Nothing else was tried.

**Cost.** Files from an earlier release of `synth`, and those that a script has rewritten, must be deleted before `synth` runs there again.
