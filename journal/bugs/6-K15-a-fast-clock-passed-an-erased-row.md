# K15. A fast clock brought back a row from before an erasure

**Found by** a review (by a model) of the project's own limits.

**How it showed.** Payroll's clock was 2 s fast, and the coordinator restarted. Ten rows that were acknowledged before their customers' erasures were all served after the returns.

**Cause.** A member's row passed an erasure that it knew nothing of, if its position was above the erasure's. Those positions come from two clocks.

**Fix.** An erasure gives no member such a bound. A row counts only if its embedder knew of the erasure, and is otherwise ended or withheld. Stored erasures keep their bounds, since rows have been served under them.

**Test.** `a_fast_clock_passes_no_row_that_was_acknowledged_before_an_erasure`, and the planted flaw `AfterByClock`.

**Cost.** A row for an erased customer is withheld, and must be sent again, if its member had yet to hear of the erasure. That takes a member that is cut off or has just started, or no coordinator, or a row that is sent before `erase` returns. So is a repaired row, if the member's copy of the erasure was lost with it.

## Two changes that a restore hid from each other

**How it showed.** A row was acknowledged, the store was put back, and a peer with a slow clock took a newer row. When the first came back, it was served.

**What failed.** We first withheld two rows that had not seen each other, if a journal had put one back without the other. 49 of 2,000 schedules failed. Both sides were wrong.
The oracle knew only erasures as a reason to withhold, and in the story that we had read as an overlap, the second row was in fact numbered after the restore. The attempt could not tell a true overlap, missed a row that a backup brought back, and took a retry for a rival.

**Fix.** Since [K6](6-K6-a-loss-while-the-gateways-are-away.md), a gateway has every acknowledged batch's name, so a peer nearly always numbers above it. For the rest, the claims already ensure that of two commits one finds the other. Each batch now records those that it found.
Two that have no sign of each other were therefore parted by a restore, and the higher row is withheld, and listed, until a new one follows both. The oracle allows that only if a restore hid a batch from one of them, or took its claim.

**Tests.** `no_clock_orders_two_changes_that_a_restore_hid_from_each_other`, `updates::tests::parted`, and `two_rows_that_a_restore_hid_from_each_other_are_withheld_and_listed`.

**Cost.** Such rows are withheld even if both clocks were right. A batch's head has one more field.

**What is left.** Batches from before 6.0.0 have no such record, so clocks still order those. So they do if a plain copy of the store has the first row's claim without its batch, and every gateway that recorded the batch is away.
