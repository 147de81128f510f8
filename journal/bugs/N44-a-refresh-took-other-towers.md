# N44. A refresh took whatever towers a member named

Read from the code by an independent tester of the fix of [N34](N34-new-towers-flag-added-customers.md).

**How it showed.** In a refresh, the telecom sealed with the towers of an earlier version, and the version was published. Its added customers' peaks then got the allowance for new towers, which a liar could so claim every night.

**Cause.** The coordinator asked each member to freeze the served towers, and pinned whichever digest came back.

**Fix.** A refresh or a refit halts under the name of a member whose digest is not the served one. The bank still cannot see which towers a member really uses, but a lie about that no longer earns anything.

**Test.** `training::liars::a_refresh_halts_under_the_name_of_a_member_that_seals_with_other_towers` was seen to fail without the fix.

**Cost.** None for an honest member, whose towers are stored with the same bytes each time.

**The digest of the preprocessing is not compared, and that is no bug.** An independent tester had a proxy make the telecom's trainer read its table by an earlier version's preprocessing, and the refresh was published with that digest.
Only the member itself can do this, and it can as well name the served digest and seal whatever it likes, since the bank never sees its preprocessing. Unlike the towers' digest, this one earns no allowance, and the bank reads it for nothing but to hand it back.
So a comparison would stop no lie. It would halt an honest member's first refresh after any upgrade that adds a field to the bins, since they are written anew each time.
