# O40. Two embedders that are asked at once pass the limit on new IDs

**Found** by a model that read the code of 7.0.0. It is open.

**How it shows.** Under a limit of 100, two embedders each answer for 100 other additions. It takes a bank that cheats, since an honest one asks one embedder at a time, and each about the same customers. Each further embedder gives it a fiftieth of the limit, or 1,024 IDs if that is more.

**Cause.** An embedder looks at the count, and then writes its note.

**Options.** None has been built.

| option | |
|---|---|
| Each reply takes a sixteenth of what is left | One embedder can be held up while another uses all the rest. |
| Write the note, and then look | The loser's IDs are then known, and so free when the bank asks again. |
| Store a claim, read the others' claims, look, and write the note | It is sound. It adds two or three round trips to each addition, trainers must read the claims too, and a dead embedder's claim takes room for the month. |

**Test**, which is expected to fail: `intake::new_ids::two_embedders_that_are_asked_at_once_stay_within_the_limit_together`.

**The rest of O40.** Cancelled trainings are [X101](8-X101-cancelled-trainings-are-free.md). `audit` showed a history's matches only if it was dated, and now always does, which `history::a_history_makes_the_report_true_and_only_todays_customers_are_scored` checks. A trainer's cache is still cleared only once it has passed `store_quota_gb`.
