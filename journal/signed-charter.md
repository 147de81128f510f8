# The signed charter

**Problem.** `up` made every member's keys in one folder, and nodes took whatever charter they found. Nothing showed that a member had agreed to it.

**What is signed.** None of this needed measuring.
- The charter's digest, which versions already name. But that is a hash of the parsed terms, defaults included, so a release that adds a
  term would void every signature, and no upgraded node could start.
- The file's text. Chosen. The cost is that a changed comment or line ending voids the signatures too.

Signatures lie in a file beside the charter, one line each. So members can sign in any order, `cat` merges their lines, and the stores,
receipts and auditors still deal in plain charters.

**A hole in the first design**, found by reading. The charter lists the keys that check its own signatures. A drafter could keep the
telecom's authority, put in a signing key of its own, and sign as the telecom. An embedder holds no secret to compare with, and would have started.
- Pin the member's key in each node's configuration. One more line to get wrong.
- Name the key in each node's certificate, as a second DNS name. Chosen: the member's own authority vouches for it, and nobody has to type it. Tested.

That protects each member's own entry. That the *others'* cards are true rests on comparing fingerprints by another channel.

**Not done.** A node cannot tell a charter that was once signed from the newest. Nodes compare digests before they train, and `doctor` names any that differ.
