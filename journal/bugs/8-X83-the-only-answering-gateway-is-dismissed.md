# X83. The only gateway that could answer was dismissed

**Found** by a tester, a model, in 7.0.0. One gateway had lost the ledger, and the other two members. About 2 s after one changed row, neither answered. 6.0.0 went on scoring.

**Cause.** The leader took `Service::Serving` to mean that the other gateway could take the clients. A gateway says that whoever it lacks, and whether or not it can log.

**Fix.** Each gateway registers how many members its answers rest on, and says the same in its pings to the mirrors. The leader asks the mirrors about a silent gateway, and dismisses it only if another's answers are at least as full. One that no mirror hears gives no answers, so any gateway that answers at all will do. [Why the mirrors are asked](../what-a-dismissal-may-cost.md).

**Cost.** If the fuller gateway loses the ledger, updates are reported as served only after its lease. So they are if a gateway dies and the other gives no answers.

**Tests.** `serving::stalls::the_only_gateway_that_can_answer_is_not_dismissed`, and `slow_lines::a_silent_gateway_is_relieved_only_by_one_that_gives_answers_at_least_as_full`.
