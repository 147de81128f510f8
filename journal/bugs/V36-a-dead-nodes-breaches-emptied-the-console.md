# V36. The console said that the ledger was not answering while a node with old breaches was down

**How it showed.** Found by an independent tester of the fix of G30, which caused it. A gateway stopped soon after a token had exceeded its quota there.
A quarter of an hour later the other gateway's console had no status, and so showed no halted run or lagging member, until the first came back.

**Cause.** The status waited 2 s to see whether the dead node's heartbeat would be written again, and the console gives it 1.5 s.

**Fix.** The console looks every second, so it compares a heartbeat with its earlier looks, and does not wait.

**Test.** `edge::floods::the_console_keeps_its_status_when_a_node_with_old_breaches_is_dead`.

**Cost.** A console that has just been opened lacks the breaches of a node whose date is wrong, for a second or two.
