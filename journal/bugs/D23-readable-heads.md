# D23: everyone could read the file of heads

**How it showed.** `heads --out` wrote a file that all users could read, although the heads disclose labels.

**Cause.** It used a plain write, unlike the other exports.

**Fix.** It writes through `write_whole`, for the owner alone.

**Test.** `written_files::the_heads_are_private_and_on_the_disk_before_they_take_their_name`.

**What failed.** Nothing else was tried.

**Cost.** `--out` must be a file in a folder that the user can write to, as for the other exports.
