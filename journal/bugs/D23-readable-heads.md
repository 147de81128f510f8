# D23. Everyone could read the file of heads

Found by the review of 1.0.0.

**How it showed.** `heads --out` wrote a file that all users could read, although the heads disclose labels.

**Cause.** It used a plain write, unlike the other exports.

**Fix.** It writes through `write_whole`, for the owner alone.

**Test.** `written_files::the_heads_are_private_and_on_the_disk_before_they_take_their_name`.

**What failed.** Nothing else was tried.

**Attacked.** An independent review found that the heads are private even where they replace a file that all could read. But `--out` with a pipe now put a file in the pipe's place, and by reading it would have done the same to `/dev/null`. Every command that writes through `write_whole` now refuses a pipe or a device, which the same test checks.

**Cost.** `--out` must be a file in a folder that the user can write to, as for the other exports.
