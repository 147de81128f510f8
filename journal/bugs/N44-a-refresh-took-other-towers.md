# N44. A refresh took whatever towers a member named

Read from the code by an independent tester of the fix of [N34](N34-new-towers-flag-added-customers.md).

**How it showed.** In a refresh, the telecom sealed with the towers of an earlier version, and the version was published. Its added customers' peaks then got the allowance for new towers, which a liar could so claim every night.

**Cause.** The coordinator asked each member to freeze the served towers, and pinned whichever digest came back.

**Fix.** A refresh or a refit halts under the name of a member whose digest is not the served one. The bank still cannot see which towers a member really uses, but a lie about that no longer earns anything.

**Test.** `training::liars::a_refresh_halts_under_the_name_of_a_member_that_seals_with_other_towers` was seen to fail without the fix.

**Cost.** None for an honest member, whose towers are stored with the same bytes each time.
