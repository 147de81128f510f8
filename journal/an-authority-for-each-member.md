# An authority for each member

**Problem.** No member may speak as another, and members do not trust each other.

**Options**, none of which needed measuring.
- One authority for the consortium, with the member's name in each certificate. Whoever holds its key can be anyone.
- Every node's key in the charter. Adding an embedder would need all members to agree.
- One authority for each member, in the charter. Chosen. A certificate states its role, as a DNS name such as `gateway.tribunal`, so that
  ordinary TLS checks it for the client. It does not state its member: that is whose authority signed it.

**Attacks considered.**
- The insurer signs an intermediate that bears the bank's authority's name. TLS accepts the chain. So we ignore intermediates,
  and check the certificate directly against the one authority that its issuer names. Tested.
- A member lists a look-alike of another's authority in the charter, so that the other's nodes are taken for its own. Comparing the PEM text does
  not catch this. No node starts if two authorities share a name or a key. Tested for names.
- Strangers hold sockets open. A cap on handshakes alone would let them fill it. So the 257th evicts the oldest, and each has 2 s.

**Costs.** There is no revocation: to shut out a stolen key, its member puts a new authority in the charter. Certificates are valid from
400 days back to a year on (ten under `up`), so that a wrong clock does not cut a node off. ring has no post-quantum key exchange, and rustls has
deprecated it for that; we keep it because it needs only a C compiler.
