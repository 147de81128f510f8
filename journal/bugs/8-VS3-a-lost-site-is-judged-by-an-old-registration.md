# VS3. The only gateway that could answer was dismissed on the strength of an old registration

**Found** by a tester, a model, in the fix of [X90](8-X90-nothing-is-reported-served-after-a-sites-loss.md). It was never released. Both gateways lacked two members when the north was cut off from the rest of the bank. The north then got them back. One changed row had it dismissed, and nobody answered for as long as the cut lasted.

**Cause.** The leader took a gateway that it could not ask after to be as full as it had last registered. That is no upper bound.

**Fix.** `Voters::ask_after` takes it to have every member, so only a full gateway relieves it.

**Cost.** While the survivor lacks a member, a site's loss holds reports up for a lease, as in 7.0.0.

**Test.** `lost_sites::an_unheard_site_may_have_got_a_member_back_so_only_a_full_gateway_relieves_it`.
