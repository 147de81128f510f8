# VP1. A spare version kept a gateway's disk full

A tester, a model, found it. [Keeping the last version](../head-starts.md) had caused it, and it was in no release.

**Trigger.** A gateway's disk holds two versions, as the manual advised, and there is one refresh. With one mirror, 105,552 of 120,000 applications were then refused, since the decision log had no room. It never healed.

**Cause.** The spare was kept, and the next roster fetched ahead, whatever room was left.

**Fix.** Each must leave as much room as it takes, and 256 MiB more. A disk for two versions is used as in 7.0.0, and the same trial then refused none.

**Cost.** On such a disk a rollback fetches its version again. On a larger one, a spare takes up to half of the room that the decision log had for an outage of the store. It is not given up as the log grows.

**Test.** `cache::a_spare_is_kept_only_if_it_leaves_as_much_room_as_it_takes`.
