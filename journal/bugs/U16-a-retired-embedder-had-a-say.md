# U16. After an embedder was replaced, an outage of its member's store made that member missing

**How it showed.** Found by the review of 1.0.0. Payroll moved an embedder as the runbook says, and its store then went down. A lease later it was missing from every answer, although both of its embedders were up.
The case is `replaced_embedder_makes_a_store_outage_degrade_answers.py`.

**The cause.** Without its store, a member is present only if all its embedders stand by the version. That meant every address that is pinged, and a retired one is pinged for two hours.

**The fix.** An embedder that has left the directory and is silent has no say, once another has read the store since. Until then, an update that it accepted last could wait unseen. It counts again if it answers.
Replies now say when the store was last read, and the rule has moved from the gateway into `commit::presence`.

**The tests** are `an_embedder_that_was_replaced_has_no_say_when_its_members_store_goes_down` on real processes, the story `a_retired_embedder_has_no_say_once_another_has_read_the_store_since`, and the simulator's protocol `backlogs`, which catches a gateway that forgets a retired embedder too soon.

**Attacked.** An independent tester found that this also left out an embedder that had only been struck off, which is [U31](U31-an-embedder-that-was-struck-off-lost-its-say.md).

**Cost.** None.
