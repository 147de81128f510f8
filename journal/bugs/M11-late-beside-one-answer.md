# M11. A member that answered at once had the others called late

**How it showed.** Found by the review of 1.0.0, by reading. A member is late when it takes three times as long as those that have answered, and 2 s more. After one instant answer, `status` named every other member.

**Cause.** The first answer was taken as the measure.

**Fix.** Nobody is late until two members have answered, of whom one is honest. A trainer that has fallen silent is still named at once.

**Test.** `trainers::tests::nobody_is_late_beside_one_members_answer` in `coordinator`.

**Cost.** If all members but one hang while their trainers answer pings, the run shows as `running`, with those members at work, until its deadline.
