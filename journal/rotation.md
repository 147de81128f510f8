# Rotation

**Problem.** Certificates were made once, for ten years, and a member's authority could not change without cutting the member off.

**Certificates.**
- Restart each node. It needs no code, but a member with one embedder would degrade answers for a routine chore.
- Read the files again on a signal. One more step to forget.
- Read them each second, as the gateway does its tokens. Chosen. A certificate and its key are two files, so a node may see half a
  pair; it keeps the old one until the new passes every check of a start. Only a handshake takes the lock, so scoring pays nothing.

Session resumption between nodes is now off. From reading rustls: a resumed session reports the certificate that began it, which we check
against the clock, so a renewed node could have been turned away when its *old* certificate expired.

**Authorities.**
- Let the old authority sign its successor. That needs no amendment, but we ignore intermediates on purpose, and a stolen key could name a successor too.
- Let a card list two, and amend the charter twice. Chosen. Reloading the charter in place was rejected: the restart is what closes the
  connections that a retired authority opened.

The cost: an amendment changes the charter's digest, so `rollback` cannot cross it, even when only an authority changed.

**Tested** on 25 processes under traffic: two amendments, four half restarts and every certificate of the bank's, with every answer full.
The first test failed, 11 of 1,140 requests: its client asked each gateway in turn, also the one that it had just stopped. It now
holds every gateway that is not itself restarting to a full answer, with no failover to hide behind.

Every procedure in the runbook was also run once by hand, on loopback with three etcd servers and folders for stores. A rolling upgrade between two
builds answered 2,500 of 2,500 requests in full, replacing an etcd server 1,200 of 1,200, and replacing a member's embedders 600 of 600.
