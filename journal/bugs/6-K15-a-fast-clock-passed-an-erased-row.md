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
Two that have no sign of each other were therefore parted by a restore, and the higher row is withheld, and listed, until a new one follows both.

**Tests.** `no_clock_orders_two_changes_that_a_restore_hid_from_each_other`, `updates::tests::parted`, and `two_rows_that_a_restore_hid_from_each_other_are_withheld_and_listed`.

**Cost.** Such rows are withheld even if both clocks were right. A batch's head has one more field.

## What a review found in that fix

A review (by a model) held it against the promises. Each test below failed before its change.

| fault | change | test |
|---|---|---|
| A customer whom the bank added on both sides of a restore was called unknown, although they are known in either order. | They keep their place, and the bank is missing for them. They are unknown only if one of the two is a withdrawal. | `a_customer_whom_the_bank_added_on_both_sides_of_a_restore_is_not_called_unknown` |
| A restore took the claim of a put that had failed, and the same process's next row was withheld when that put landed. A test had lost this fault in order to pass. | A writer remembers the claims that it has made or listed, until it has seen their batches. | `omitted_rows_are_read_again_when_an_older_batch_turns_up_or_their_successor_is_lost`, with its fault back |
| A plain copy had a row's claim without its batch. A later row took that for an overlap, so clocks ordered them. | A batch is numbered again, once, if its first listing finds a higher claim. | `a_row_follows_a_hidden_one_whose_claim_a_plain_copy_has_whatever_the_clocks_say` |

The oracle had excused a withheld row if either of any two rows had ever lost a claim or missed any batch. It now requires that one was numbered with no sign of that very other, and that no row has followed both. It also no longer lets a wrong clock excuse the serving of an earlier row, unless one was retried.

**Cost.** When two embedders commit at once, the one with the lower position may make its claim twice.

## Why the rest cannot be ordered

The promise is that a submission which was acknowledged before another was sent is applied first. Take two histories, in each of which the embedder and the gateway that know of the first row are down while the second is sent:

1. A is acknowledged. The store goes back to before it. B is acknowledged. A's journal returns.
2. B is acknowledged, and backed up. The store goes back to before it. A is acknowledged. The backup with B is put back, and A's journal returns.

With a wrong clock, every store and disk ends with the same bytes, yet B must win in one and A in the other. So any rule that serves a row breaks the promise in one of them, and withholding applies neither out of order. For the same reason, the second sender cannot be sure of a higher position. Only to refuse that sender would help, whenever an embedder and a gateway are down, and updates are promised to outlast the loss of a site.

Two batches from before 6.0.0 that have not seen each other have the same bytes whether they overlapped or were parted. To withhold them all would take away rows that were rightly served with no fault, so their positions order them.
