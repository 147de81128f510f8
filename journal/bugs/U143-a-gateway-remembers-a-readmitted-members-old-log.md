# U143. A gateway remembers the old log of a member that was admitted anew

**This is open.** It gives no wrong answer, and loses nothing.

**How it showed.** A gateway was down while payroll was expelled, emptied its store, and was admitted again under its old key. On its return it showed payroll a cursor of the old log.
Payroll reported a loss, and was missing at every gateway until a repair, a new table and a training. An old `floor.json` is enough, and so is an old `heard.json`.

**Cause.** A gateway forgets a member's log when it reads a record in which no version has that member. One that reads no such record cannot tell the new log from a loss, since both are under one key.

**Not tried.** The record could say at which version each member was last admitted, and a node could drop the cursors that it had from before that. Until then, a member that returns with an empty store must take new keys.

**Test.** `a_gateway_that_was_away_while_a_member_was_admitted_anew_asks_for_nothing_of_its_old_log` is expected to fail.
