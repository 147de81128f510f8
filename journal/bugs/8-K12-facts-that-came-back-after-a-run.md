# K12. Facts that came back after the next run were forgotten

A review, by a model, found it in 7.0.0. It is the rest of [K12](6-K12-lost-peaks-end-a-replay.md).

**Trigger.** Payroll replays five customers by update. The ledger, every store and every disk go back to a backup, but for one coordinator, which stays down. No floor shows a gap, so nobody is doubted. A refresh is published, and then that coordinator returns. The five stayed certified.

**Cause.** A checkpoint said only up to which revision it had read, so every earlier batch passed for one that it had taken in.

**Fix.** It also lists its holes: the revisions of which it had no batch. `restore-ledger` makes revisions leap, so the lost ones lie in a hole. A batch in a hole is kept, handed over and read, also when it is older than every kept checkpoint. It gives only its peaks, since later rows have been judged meanwhile, and the served version judges those customers again at once. The next run closes that part of the hole, so a later clearing holds.

On real processes, with four refreshes before the return: 0 of 5 had a `replay` before it, 5 within seconds, 5 after a refresh, and 0 after a clearing.

**Cost.** A header has up to 64 holes, each for `policy.alert_versions` runs. A leap that the operator cleared while its facts were lost is raised once more.

**Tests.** `alerts::old_rows::facts_that_come_back_after_later_runs_count_at_once_and_only_once`, and `intake::alert_repairs::a_coordinator_that_returns_only_after_the_next_run_gives_back_its_peaks`.

**Not covered.** If everything goes back so that nobody knows of the cut, revisions are used again and there is no hole.
