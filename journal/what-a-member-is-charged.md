# What a member is charged for

**Problem.** Quotas charged members for what the bank had them send again ([X80](bugs/8-X80-catching-up-uses-the-quota.md), [X81](bugs/8-X81-a-pause-has-all-additions-sent-again.md)). But a liar can make any row look like a repeat: it raises its floor far ahead, and then never reaches it.

## Rows

| option | |
|---|---|
| Whatever is below the floor is free | A liar has no bound. |
| The first change to each customer in a version is free | It needs no stored count. But three pay runs and a rollback are three rows for each customer. |
| Raise each version's quota by all that the bank has had | A member whose table has every update would get a larger quota each night. |
| Count in the coordinator's memory | A new leader knows only the kept versions' entries. |
| **Count in each entry's summary** | Chosen. Any leader has the counts, and the rule is a pure function. |

A row is a repeat if it is for the next version, or if the member is below its floor. Repeats are free until the version has as many rows as the bank has had from that member elsewhere. One row for each roster change is free too, since the bank chooses how many those are.

So a liar that uses its whole quota in each of n versions can put n + 1 quotas into the next. An honest member that never renews its table needs just as many.

## Roster changes

| option | |
|---|---|
| Remember what each address holds | A new leader would still send them all. |
| Name the list by the overlay's first revision | After a restore that nobody notices, two lists can have one name. The member's signature would then fail, and it would be named as a liar. |
| **A checksum of each beginning of the list** | Chosen. It takes 32 MB for the longest list. |

The bank cannot tell an embedder that restarts from one that pretends to. So the bound is now in lists: twenty at once, and then one in 10 s. At the longest list a liar can have 420,000 changes sent to it each second, where it could have 50,000. Lists of up to 500,000 are bounded as before.
