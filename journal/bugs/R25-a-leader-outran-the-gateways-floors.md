# R25. After a restore, the leader gave out revisions again before the gateways had registered

Found by the witness, on `all-stores` with seed 380013.

**How it showed.** The ledger and every store went back from revision 608. The leader started a moment before the gateways, and collected the updates again under the same numbers. For half a second, 246 answers
named version 21 and revision 608, and differed from the earlier ones that did. Their rows were newer, and not stale.

**Cause.** After [R6](R6-revisions-were-used-twice-and-refusals-named-an-older-version.md), only the gateways' registered floors kept a number from being used again. A gateway that registers late accepts the new entry under its own last number, if that has every update that it knew.

**Fix.** Each coordinator keeps on its disk the highest revision that it has written or seen announced. A leader that finds the ledger and the store behind that begins the overlay again 1,000 above it, which allows for a standby's lag.

That left the race as it was if the coordinators' disks were lost too, or the new leader had been down since before the backup. So there are three more rules:

- A new leader writes no entry until it has asked the embedders for their floors, with `Recall`, and all members but one have answered. It believes the bank's signed declaration from one member, and a bare number from two.
  A gateway that has heard the members and registered since will do instead, so an ordinary takeover waits for nothing. Returning the declaration with the changes would not have been enough, since the first reply may be from an embedder that knows nothing.
- The leap of 1,000 applies to whatever the leader learns, from the members or from a gateway's floor. Other gateways may have come further than either says.
- A gateway's floor has the digest of its newest entry. The gateway answers from no other entry of that number, and the leader begins the overlay again when it sees that floor. This covers a revision that was never declared served.

**Tests.** In `serving/floors.rs`, `a_leader_that_starts_before_the_gateways_gives_out_no_revision_twice`, the same `on_an_empty_disk`, which was an expected failure, and `a_gateway_that_alone_remembers_an_entry_answers_from_no_other_of_the_same_number`.
The story is `an_entry_with_a_gateways_last_number_and_every_update_that_it_had_is_still_another_entry`.

**The limit.** Suppose that no coordinator that leads, no gateway that is up and no member that answers knows of any revision after the backup. The leader then hears just what it would if there had been none, and a gateway that is up can serve a number that an absent one once served.
To wait for every gateway would let one dead machine stop all updates. More copies would only raise the number of nodes that must be lost or away, and to leap at every start would reach the same numbers after a second restore.

**Cost.** Each coordinator writes a small file after each revision, in the background. Revisions jump by 1,000 after such a restore. Embedders serve one more call.
With no gateway running, a new leader waits up to a second for an embedder that hangs, and writes no entry while two members are away.

**Attacked.** An independent tester ran the witness on `all-stores` with another seed, and it was clean. That was before the three further rules. With them, the witness was clean on seed 380013.
