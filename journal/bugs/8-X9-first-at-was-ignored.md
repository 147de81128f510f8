# X9. A repair ignored `--first-at` once a journal had put back part of the loss

**Found by** a tester (a model), in 7.0.0. Both files had their true positions, the command exited 0, and 50 of 50 customers stayed on the older rows.

**Cause.** With no open gap, the command threw the positions away, and put every file below what had been put back.

**Fix.** [One path](../one-path-for-a-repair.md). A position is obeyed with or without a gap, and `newer` goes above what was put back. A file of which nothing is said stops the repair at any surviving row that differs from its own.

**Tests.** `a_file_with_a_position_or_the_word_newer_outranks_what_a_journal_has_put_back`, and `tests::repair_schedules` in `updates`.

**Cost.** An unnoticed loss may lie anywhere, so a position is taken if it is at least an eighth of the clock's. That refuses a revision and a missing digit, and no other mistake.
