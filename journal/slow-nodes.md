# Naming a slow node

**Problem.** A slow disk or link showed only as late answers, and the operator had to guess which of a dozen nodes was at fault.

Each node now times what it waits for, in `cluster/src/delays.rs`. Heartbeats carry what is over its limit to `status` and the console, and `doctor` and Prometheus ask the node.
So the limits are written once. We weighed the alternatives below by reading, and measured none.

- **The shortest wait of 8 s, and not a mean or a percentile.** One stall would move those, and name a sound node. The price is that a fault which comes and goes is not named.
- **A probe of the disk, and not the log's own syncs.** An idle gateway syncs nothing, and a disk that has been dropped for being slow is no longer written to.
- **A mirror tells of its disk in its replies to pings.** It cannot write to the ledger, and a gateway that timed the mirror's appends could not tell the disk from the link.
- **A gateway that is far from every embedder blames its own link**, in one line in place of ten.

A process test covers a mirror's slow disk, from the node to the console. The other causes share that path, and have only the estimator's own tests.
