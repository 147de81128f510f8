# U13. Added customers were scored without members' rows, and nobody was named

**How it showed.** Found by the review of 1.0.0. While the updates were collected anew after lost entries, added customers were scored on zeros in place of acknowledged rows. The same lasted indefinitely
if a member was away at an addition and the coordinators then died. The answers had `no_record`, and named no member as missing. The cases are
`added_customers_lose_members_rows_when_updates_are_collected_anew.py` and `new_customer_lacks_an_acknowledged_row_and_names_nobody.py`.

**The cause.** A member that had yet to answer for an added customer did not count as missing while the customer had `no_record`, although its silence could be the only cause of that alert.
And an overlay that had begun again was announced as soon as the positions were reached, whether or not the members had answered for the additions.

**The fix** has three parts.

- Such a member is always missing, in an answer and in the check of its receipt. The audit no longer takes `no_record` as an excuse.
- That alone would refuse each new customer for a moment after `update` returned. So the leader declares a head served only once the gateways also have the members' answers for its
  roster changes (`Summary::wait_for_answers`). It gives one late member 2 s and several 6 s, and does not wait again for a single member that was already late.
- The first announcement of an overlay that has begun again waits for those answers too, for at most 6 s after the bank has caught up. Ordinary announcements are not held.

**The tests** are `a_member_whose_silence_causes_no_record_is_named_as_missing`, in `crates/tribunal/tests/processes/intake/unanswered.rs`, the stories in `crates/commit/tests/stories/additions.rs`,
and one more planted fault in the audit's own tests.

**Attacked.** An independent review timed additions, erasures and another member's updates on real processes. A paused or dead member delayed the first addition by 2 s and nothing after it. One that kept answering
just in time delayed the report of each addition and erasure by under 2 s. Nothing was stopped, and every answer named the absent member. A recorded run with kills and five restores of the bank's store broke no promise in 1,191,533 answers.
The audit's check of updates was read, and is strictly tighter: it only lost an excuse.

**Cost.** An addition or an erasure is reported one entry later, or up to 6 s later if members are away, and updates that follow it wait with it. A new customer is refused, where they were
referred with `no_record`, while two members have yet to answer for them. A receipt or a logged decision of the old, wrong kind no longer verifies. No format changes.
