# Handshake probes

**Problem.** `doctor`, run by the bank's operator, must say whether each member's nodes are alive and hold the same charter. But a trainer admits only
coordinators, and an embedder only gateways, and no member opens its metrics port to another.

**Options**, none of which needed measuring.
- A TCP connection. The kernel accepts it for a paused process, and it says nothing of charters.
- A new call that any member may make. Admission is decided once for each connection; it would have to move into every call.
- Have nodes report their digest when they enlist. That shows the way from the member to the bank, and not the way back, which scoring uses.
- Ask in the TLS handshake. Chosen. The caller offers two application protocols, one named after its charter's digest, and sees which the node picks. The
  node then hangs up. It proves the process awake, both certificates good and the firewall open, and no request is ever read.

**Patience.** A check that fails is repeated for 4 s, so that a node that is starting, or a busy machine, is not called broken. With 25 nodes on
a busy shared machine, `doctor` took 0.7 s when all was well, and 4.2 s with every node down.

**Not covered.** The bank cannot see another member's file or store. It learns of a lost store only once no embedder can serve from its own disk.
