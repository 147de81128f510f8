# D39. An interrupted `amend` could not always be finished

**How it showed.** Found by an independent review, which killed `tribunal amend` at five points in a trial cluster, and then ran it with no change, which is meant to finish it. No data was lost, and four things went wrong.

- Between the two renames, the charter lacked every signature, and `amend` and `train` both failed.
- Nodes that had been stopped for their restart stayed down, while `amend` reported success. If that was the ledger, the second `amend` restarted other nodes without it, and failed after two minutes.
- A member whose expulsion had not been signed kept configurations that named the old charter. After the next amendment every run halted.
- A newcomer's nodes were running but were not yet listed, so they were set up a second time, and did not start.

**Cause.** Each step left no trace by which the next `amend` could tell that it was half done.

**Fix.** An amendment counts once its signatures are in place, and the next `amend` makes the text follow them. `nodes/restarting` names the nodes that are about to start, and the list of nodes is saved before they do.
An expelled member's configurations change only once its nodes have stopped.

**Tests.** The two in `onboarding/interrupted.rs`.

**Cost.** None.
