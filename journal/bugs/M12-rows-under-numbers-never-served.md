# M12. Rows under version numbers that are never served are within the quota

Found by the review of 1.0.0.

**What was read.** A member that holds a roll-out open can send a version's whole quota of changed rows under each night's number, and the bank's store keeps them until the served version is retired.

**Why it is no bug.** The quota is stated for each version, and the member stays within it. It cannot make new numbers, since only the bank's runs do. And it gains little by them. Under a version that is never replaced, any member may go on
sending 200 rows a second, which is 17 million a day, and those are kept just as long. A night's number adds 10 million, or as many as there are customers. So the store grows at a rate of the same order either way,
no other member's quota is touched, and `status` names the member that holds the roll-out up. `docs/quotas.md` now says that each such number brings a new quota.

**Why the count is not carried over.** Each new version is caught up with all the updates that its table lacks. An honest member with a backlog of 4 million rows would pass the quota on the third roll-out that someone else had spoiled.
It would then be named, and be read at 200 rows a second, so that no later roll-out could finish either. That would be a worse fault than this one.
