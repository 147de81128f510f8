# A real loss of power

## The question

A killed process keeps its page cache, so no test on one machine drops unsynced writes. Release 7.0.0 has one writer for each member's log of updates, and has never had its acknowledged rows read back after a loss of power.

Does a loss of power at a member's writer, the bank's writer, a mirror, a gateway, the leader, a whole site or everywhere lose anything that was acknowledged, or take a version back? The faults come again and again, under scoring, updates, erasures and switches.
