# V28. A run's number was given out again after a restore

**How it showed.** Found by an independent check of the promises, which put the ledger and the bank's store back to before a run, under load. The next `train` got that run's number, so a client that polled `status` saw the same run at a lower
`committed_step`.

**Cause.** Runs were numbered from the ledger's record alone, by the command that ordered them.

**Fix.** Coordinators and trainers keep the last run's number on their own disks, and trainers repeat it when they enlist or are pinged. The leader starts a run above its own number and every member's.
A liar can only make numbers skip, and no skip is longer than 100,000. A coordinator that has just started begins no run until it has heard from all members but one, or from those that a first export needs, since no run could get anywhere without those.
At first it took the second highest number, and waited only 3.5 s, so a run that was ordered while the trainers were down still got a spent number.
The run remembers the number that it was ordered under, by which `train` and `cancel` still find it.
`status` shows no number until the leader has taken the order up. Until then it shows the run before, and is `paused` if no coordinator leads.

**What a second use of a number does to a member.** This was read from the code. Tables and patches are named by their listing's digest as well as by their run, so `reasons` finds each version's own table.
But a member takes the highest run for its newest table, and the first manifest of a run for the served one. So its checks of a new file could compare that with the forgotten version's table, and a table could be kept too long.

**What no fix removes.** If both backups come from the middle of a run, that run is at the backup's step again. `status` reads only the ledger and the bank's store, and both are just as they were then.
And a number comes again if only one member's trainers remember it, and they are down. To wait for them would let any member hold off every run, a rollback too, by staying away.

**Tests.** `training::put_back::a_runs_number_is_not_given_out_again_while_either_coordinators_or_trainers_remember_it` puts every store back, once without the trainers' disks and once without the coordinator's.
`a_run_gets_no_number_until_the_members_that_it_needs_have_said_which_are_spent` leaves one trainer's disk, and orders the run while all are down.
`hearsay::tests::one_liar_can_neither_move_the_time_nor_hide_a_run` is in `coordinator`.

**Cost.** `Enlist` and the record's runs have new fields, with defaults. A coordinator that has just started waits up to 3.5 s for every member's trainers before it begins a run. While two members stay unheard, an order is paused with no deadline, and a night stays due. Run numbers can have gaps, and a liar can make them large.
