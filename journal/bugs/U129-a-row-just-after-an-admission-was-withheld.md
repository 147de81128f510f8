# U129. A row that was sent just after an admission was withheld

**Seen.** Two tests of returns failed now and then, on a quiet machine more than on a busy one: 4 of 14 copies once, and 0 of 12 at a load of 50.

**Cause.** An erasure has no position in the log of a member that the served version lacks. So that member's row for the customer is good only if its embedder knew of the erasure.
The exchange of registers ran beside the roll-out, and nothing ordered the two. Once a small training took under a second, `train` could return first. Holding the first exchange back by 12 s failed both tests at once.

**Fix.** A version is not switched to until each member that it admits has stored every erasure. With the same delay, both tests pass.

**Not chosen.** The intake could refuse rows until its first exchange, but then no member that restarted could take updates while no coordinator runs.
