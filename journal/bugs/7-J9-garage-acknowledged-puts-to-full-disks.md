# J9. Garage acknowledged puts to full disks, and scoring stopped

**Found by** a tester (a model) of the stores.

**Trigger.** Three Garage 2.2 servers' disks are full for a few seconds, while a member hands in a file. Its batch is acknowledged, listed, and unreadable for ever. Every look at the log then fails.

**Cause.** Garage before 2.3 drops the error of a block's write. Nodes believed its reply, and took a read that was cut short for an outage.

**Fix.** Large objects are read back, and the put is repeated until there is room. An object that every server lists and none can read is damaged, so a disk that has it puts it back. An unreadable batch or pack is deleted once the log lacks nothing. [The design](../stores-that-cannot-be-believed.md) has the options.

**Cost.** A put of 3,072 bytes or more takes 2.5 to 4 times as long on Garage, unless `garage_version` is 2.6 or later.

**Test.** In `late_puts`, `a_put_to_garages_full_disks_is_not_acknowledged_until_there_is_room` and `a_batch_that_garage_lists_and_cannot_read_is_put_back_from_the_journal`. In `updates`, `a_batch_without_bytes_goes_only_if_the_log_lacks_nothing`.

**What is left.** Reading back proves one copy, and not two. A note that is being replaced while the disks are full is damaged until a put succeeds.
