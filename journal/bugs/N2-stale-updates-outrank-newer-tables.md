# N2. Stale updates outranked newer tables

Found by the review of 1.0.0.

**How it showed.** Payroll handed in a good row, and a later table had a bad one. New versions still scored the good row if one partition was old
(`old_partition_keeps_a_replaced_update_alive.py`), if the export was dated early (`table_that_has_the_updates_takes_their_place.py`), or after an embedder's clock had
once been ahead (`one_leap_of_an_embedder_clock_outranks_later_tables.py`).

**Cause.** That of [N1](N1-a-date-taken-as-proof.md), failing the other way. A folder was as old as its oldest file, and the log's time never falls.

**Fix.** That of N1. A table that has the update takes its place, and the next may move on from it. One that moves on before any run has seen the update in a table halts the run, unless it states its position.

**Tests.** The exports that are dated an hour early in `intake::nights::no_date_decides_which_updates_a_table_contains`, and `a_table_that_is_copied_or_put_back_keeps_its_position_whatever_its_date` in `updates`.

**Attacked.** An independent review made a stale update outrank a newer table after a restore, on real processes. [N1](N1-a-date-taken-as-proof.md) has that and its fix. With the embedders up, the same restore ended in a halt, and a stated position then gave the newer row.

**Cost.** As for N1.
