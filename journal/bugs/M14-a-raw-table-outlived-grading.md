# M14. The bank could go on training on a raw table after its member had begun to grade

Found by the review of 1.0.0.

**How it showed.** It was read from the code, and two tests then showed it. After the telecom had replaced its table by grades, the bank opened the raw table of an unfinished run again, and drew embeddings from one that it had kept open.

**Cause.** A run reads only the table that it has pinned, and it is the bank that says when a run is over. The documents told the member to restart its trainers and to look in its store.

**Fix.** A trainer now looks at the names of its file's columns whenever it opens a table that has any other than `grade`, and every 5 s while it is open (`member/src/trainer/grading.rs`). If the file has only `grade`, the term ends, and the next is refused.
No other change to the file disturbs a run. A check in `doctor` was the other choice, but it would have protected only those who ran it.

**What remains.** If the file cannot be opened, the run goes on, as it always has. So does it for a member that keeps other columns beside its grade, for which nothing is promised.

**Tests.** `edge::prying::a_raw_table_that_the_bank_keeps_open_is_closed_once_its_member_grades`. `the_table_of_a_run_that_has_ended_cannot_be_opened_again` expected the raw table to open until the run had ended, and now expects the refusal.

**Cost.** A run halts if a member begins to grade during it. While a term is open, a trainer reads its table's header every 5 s, and lists it if it is a folder. A file that hangs delays a resumed term by 10 s.
