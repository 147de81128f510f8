# M13. Two trainers together could fill a store to twice its quota

Found by the review of 1.0.0.

**How it showed.** It was read from the code. In a test, two trainers that wrote by turns put 199 objects in a store that had room for 100.

**Cause.** Each added only its own writes to its last measurement, and measured again only when that figure left no room.

**Fix.** A trainer also measures again after each hundredth of the quota that it writes. It keeps its earlier figure if that is higher, since that counts objects which are still on their way.

**What remains.** Each further trainer can add a hundredth, and the objects that it has on their way. An exact bound would need a lock in the store, which a dead trainer could hold.

**Test.** `store::two_trainers_that_write_by_turns_share_one_quota`, in `cluster`.

**Cost.** One more listing of the store for each 5 GB written, at the default quota. A small quota is measured at nearly every write.
