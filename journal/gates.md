# Gates come before signatures

**Problem.** A nightly run has nobody watching it, and one member's broken file gives a version that is sealed correctly and scores badly.

| where a candidate is judged | why not |
|---|---|
| after it is served, by rolling back | Applicants get its answers meanwhile, and outcomes take months. |
| after the members have signed | A rejected candidate would hold a version's number and every signature, so it could be served all the same. |
| during training, by stopping early | One decision would span the panels, which [must share nothing](ten-panels.md). |
| **after sealing and before signing** | See below. |

These are reasons, not measurements. The bank scores its [held-out customers](held-out-customers.md) from the sealed embeddings, so what is judged is what would be served.

- The limits are in the charter, and a plain `up` has none.
- A candidate that cannot be measured fails. One with nothing to be compared with passes the gates that compare, or no version could be the first.
- A rollback meets no gate, since it is the way out of trouble.

**The price.** A member can veto a version without being named, and learns one bit a run about the held-out labels. [The threat model](../docs/threat-model.md) has both.
