# R27. An erasure is reported when only one other member has heard of it

Found by a developer, who checked whether the stated limit of [R19](R19-the-first-reply-opened-the-intake.md) is one. Only a part of it is. **It is open, and no fix has been tried.**

**How it shows.** Three members' embedders are down, and `erase` returns. The bank loses every disk, and its ledger and store are put back. The three return while the fourth is away, and the customer is scored.

**Cause.** After the restore, nothing that can be reached knows of the erasure. But that was avoidable beforehand: the report waits for the gateways, and not for the members to have written the declaration down.

**The fix to try.** Have a ping's reply say which declaration is on the embedder's disk, and report an erasure as served only once two members besides the bank have it. Scoring needs all members but one, so one of those two is then always heard.
`erase` would wait while fewer can be reached, when nothing is scored anyway.

**Test.** `an_erasure_that_was_reported_while_only_one_member_could_hear_of_it_outlasts_the_banks_site`, in `serving/floors.rs`, is expected to fail.
