# Every reading of a feed

**Problem.** One tool's feed may be of a table that another fills. The file then has both tools' columns, and does not say whose order is true. Testers, who are models, found wrong rows here in three rounds: UR2 to UR4, UZ4, and then VR1, VR2 and VR9.

**What failed.** Each fix chose one tool to decide.

| choice | what broke it |
|---|---|
| The outermost | A warehouse that had only appended events |
| The next one, if the warehouse has only inserted | Two warehouses, or an inner tool with no order |
| Every tool that has only inserted, and then one more | A reload of a table whose cells said `I`, and a failed check that passed for agreement |

**Decision.** `source/order.rs` lists the readings that a customer's rows allow, and finds the latest row under each. It takes that row if they all give the same values, and otherwise refuses. `feed.order` comes first in every reading, and so settles it.

`feed_stacks` generates changes for twelve tools, and wraps them in five stacks of warehouses. It requires the truth for a single tool, for events that were appended in order, and for a source's marks that a warehouse keeps as cells. For late events, and for two warehouses, it requires the truth or a refusal.

**Readings that are left out.**

- SQL Server or a loader outside a warehouse, and a loader outside a stream. To allow them would refuse every reload of a table that keeps SQL Server's marks, and a stream's ties.
- A warehouse's deletion that only clears an old event out of a log. It withdraws the customer, as any deletion does. Sent alone, the two are the same row.
