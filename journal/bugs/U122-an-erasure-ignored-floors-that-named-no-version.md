# U122. A cut-off embedder's erasure ignored floors that named no version

Found by an independent tester of the fix of [U108](U108-a-cut-off-embedder-erased-no-rows.md).

**How it showed.** One of the bank's embedders was cut off from the gateways while the other members updated a customer, and for two refreshes whose tables contained that. It then took the customer's erasure. When the bank added them again, they were certified on the rows from before.

**Cause.** The embedder takes the version of the newest entry from its cursors. After two versions without changes there are none, so it ignored the entry's floors, and went by its old pings.

**Fix.** If no ping comes, and such an entry has a floor for another member that is beyond what the pings have said, the erasure is refused with 503. The client then tries the bank's other embedders.
To use the floors under the old version would not do, since a row that was sent under a later one would outlive the erasure.

**Test.** `an_erasure_leaves_no_row_of_which_only_an_entry_without_cursors_tells`, in `intake/returns.rs`, was seen to fail without the fix.

**Cost.** Such an embedder takes no erasure until it hears from a gateway.
