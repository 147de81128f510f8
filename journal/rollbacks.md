# A rollback without one member

**Problem.** Every member had to sign a rollback's new number, and every member's embedder had to stand by it. So a member that had poisoned a version could keep it served by freezing its trainer.

These are reasons, not measurements.

| option | why not, or why |
|---|---|
| Sign manifests with no number. | Members could no longer hold the bank to one manifest for each number. |
| Accept a rollback with a signature missing. | The absent member's embedder would have nothing to stand by, so every answer would be degraded, even if only its trainer was down. |
| **Carry that member's earlier signature over** | It signed this very manifest before. Gateways, receipts and its embedder check the signature under its old number. |

The coordinator does not ask for a quorum in each call. It starts an ordinary term, and if one member refuses or holds that up, it starts the next without that member. So there is still one path through a term.

Signing was only one of three ways to block a rollback. A member could also stall the run before it, which the rollback waited for, or keep its embedders away, which the roll-out waited for.
An attacker then found a fourth. Its trainer answered only the standby coordinator, which took over every few seconds and began the wait for that member anew: 24 times in 90 s. Now a leader that lacks one member
is fit for a rollback, and a standby waits twice as long before each further takeover. The price is that a rollback can now switch to a version for which one member is absent. [Later](membership.md), a rollback was let cross any amendment that keeps the members.
