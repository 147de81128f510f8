# U69. A check took a repair for a new row, and so expected an erased row to return

Reported by an independent check of clients' answers under faults. The cluster did what its documents say, so no code was changed.

**How it showed.** A customer whom the bank had added again was answered with `no_record` for 27 s, with nobody missing. The check expected telecom's row.

**What happened.** The journals and the archive of that run show each step.

1. Telecom sent the customer's row, at position 23. Its store was put back, and the journals put positions 22 to 31 back.
2. The bank erased the customer, and the erasure was served.
3. Less than half a second later, telecom ran `repair lost-updates` with everything since its backup, that same row included. The repair said that the journals had put everything back, and left the customer out, since it changes no customer whom they had.
4. The sweep dropped the row at position 23, because it came before the erasure.
5. The bank added the customer again, and telecom had no row for them until the bank's table contained that return.

**Cause.** The check counted every row in a repair's file as a new update, which would have waited for its customer. But a repair stands for updates that were made before, and this one was made before the erasure.
Keeping it would bring back a row that the erasure must remove.

**How that was confirmed.** With that one row taken out of the check's list of updates, the same record breaks no promise.
On this build and on the one before the fixes of U26, U47, U49, U54 and U55, a row from before an erasure gives the same answer with such a repair as with no fault at all. A plain update after the erasure is served when the customer returns.
