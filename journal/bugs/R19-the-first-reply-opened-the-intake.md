# R19. After a restore, the first reply from outside the bank ended the wait for the others

Found by an independent tester of the fix of [R15](R15-the-banks-own-embedders-were-word-enough.md).

**How it showed.** One of payroll's embedders was down during an erasure. The bank's site was put back, and was up 8 s before its line. That embedder was reached first, a new row took the erasure's position, and the customer was certified.
No loss was reported. With the whole line back at once, it happened in one run of four.

**Cause.** A gateway stopped waiting for the members after 5 s, and an embedder that had been down spoke for its member without knowing what its peer had been told.

**What failed.** The first fix counted the 5 s from the second member's reply. A line that stayed down for longer still lost the erasure.

**Fix.** A gateway names no version to any embedder until all of the active version's members but one have replied, however long that takes. Nothing could be scored before then anyway.
Those replies might all come from stale embedders. So an embedder also writes the bank's declaration to its member's store, under `declared/`, whenever the bank's log has come further. Its peers read that as they start, and every 3 s.

**Tests.** The stories `one_member_beside_the_bank_is_never_word_enough` and `the_wait_for_the_last_member_begins_with_the_reply_before_it_and_is_not_for_a_newcomer`. In `serving/floors.rs`,
`a_site_that_has_reached_no_other_member_names_no_version_and_takes_no_position` and `embedders_that_were_down_during_an_erasure_learn_of_it_from_their_members_stores`.

**The limit.** Suppose that one member is away, and that every other has lost its word of the erasure, or has it only at embedders that are away too. Every node that can be reached then holds what it would
if there had been no erasure. To wait would let any one member stop all updates after a restart. That an erasure could be reported when only one member had ever heard of it was no limit. It was [R27](R27-an-erasure-that-one-member-heard-of.md), which is fixed.

**Cost.** If the gateways restart while two members are away, an embedder that restarts too takes no updates until one of those is back. Refusals then name no version, and those gateways do not vouch for the one in `status`.
Each embedder reads one more small object every 3 s, and writes it at most once a second while the bank sends updates.

**Attacked.** An independent tester repeated the late line with stale embedders. The erased customer was never scored, where the earlier build scored them 218 times.
