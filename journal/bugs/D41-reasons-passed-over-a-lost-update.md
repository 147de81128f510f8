# D41. `reasons` passed over a lost update, and cited a row that was not scored

Found by an independent tester of the operator's tools.

**How it showed.** A customer was scored on an update, and the member then lost its store and its journals, and repaired the log. For that decision, `reasons` and `notice release` used the sealed row in silence, and `notice write` took the codes.

**Cause.** The search for the row at a position looked only at entries with rows. It saw neither a loss nor a log that ended early, and a repair's rows lie after that position.

**Fix.** The search fails if, between the row that it found and the decision's position, anything is lost that had not been repaired by that position (`updates/src/compact.rs`). Decisions from after the repair are explained as before.

**Test.** `no_row_is_given_for_a_position_at_which_a_lost_update_may_have_stood`, in `updates`, was seen to fail without the fix.

**Cost.** The member gives no reasons for any decision that was made on the lost updates, unless it has a later row for that customer. It cannot know whom those updates were for.

**Attacked.** An independent tester got past the refusal through a late journal, which is U58.

**Heirs.** `the_tables_row_is_not_cited_in_place_of_an_update_that_the_member_has_lost` loses the log and the journals on real processes, and asks for reasons before and after the repair.
