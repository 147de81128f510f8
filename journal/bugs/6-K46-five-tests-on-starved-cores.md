# K46. A full store passed for `running`, and two tests had races

**Found by** runs of the suite at a load of 200 to 600, where each test failed once. We ran them on two crowded cores, and gave two the fault that we suspected.

| test | repeated | cause | change |
|---|---|---|---|
| `a_full_store_is_one_steady_pause_until_there_is_room` | 1 of 1 | The bug below. | None. |
| `five_organisations_follow_the_tutorial_to_answers_updates_and_erasures` | 1 of 2 | A gateway that is held up [refuses for overload](../../docs/serving.md), so as to blame no member. | None. It passed when it asked again after that refusal, but that is a looser test, so it can still fail on starved cores. |
| `one_missing_member_degrades_answers_and_two_refuse_them` | 2 of 2 | Its refusal named nobody, as that one does. The test did not print the reason, and now does. | The same. |
| `an_old_ledger_is_refused_until_it_is_restored_from_the_banks_store` | 0 of 1, and 1 of 1 with the leader paused in mid-run | It checked where the run's last term had resumed. After a change of leader, that is a later step. | It holds the first term after the repair, and checks that. |
| `the_check_fails_once_both_copies_are_gone_although_the_gateway_lives` | 0 of 2, and 2 of 2 with the gateway's puts delayed | The gateway was stopped with a file in hand. It stored that when it woke, so fewer decisions were lost than the test meant. | The store refuses those files. |

The other three then passed at least three times on those cores. The first messages of the last three were lost, so they may have had other causes.

**How the bug showed.** While a member's store was full, `status` said `running` for part of each term, and the pause's age began again. `TrainingPaused` needs ten minutes without a break, so it might never have fired.

**Cause.** A term that has lasted 10 s is taken to be at work. A busy machine, or a large table, needs longer to reach its first checkpoint.

**Fix.** If a term in training ends for lack of room, the pause is shown until the next commit. After the 10 s it counts against nobody, and any other pause is shown instead. We decided against a longer timer, since a member that stalls could hide behind an honest one's pause.

**Test.** `a_full_store_stays_a_pause_however_long_a_term_takes_to_open` and `a_pause_that_is_only_shown_blames_nobody_and_hides_no_other`.

**Cost.** Once there is room, `status` says `paused` until the next commit. Other stages keep the 10 s, since they may rightly go for an hour without one.
