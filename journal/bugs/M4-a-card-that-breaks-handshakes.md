# M4. One member's card broke every node's handshakes

Found by the review of 1.0.0.

**How it showed.** A member rotated to two authorities with names of 40 KB. Everyone signed the amendment, and after the restart no two nodes could connect
(`one_members_card_breaks_every_nodes_handshakes.py`).

**Cause.** A server listed every authority's name in its request for a certificate, and that list's length has 16 bits.

**Fix.** Servers list no names, since a node has only one certificate to offer. A charter with an authority of over 2 KB is refused wherever it is read, so nobody signs it.

A relative turned up in the same place. Both ends let webpki search a peer's intermediates for a path, although only a direct signature counts between nodes. A chain of 150
certificates that all bear one name made one handshake take 78 ms, measured once on a busy machine. It needs no key, and a member's address is dialled up to 25 times a second from a gateway's
own threads. `identity/direct.rs` now shows the verifiers the leaf alone. Chains to etcd and S3 are checked as before.

**Tests.** In `cluster`, `identity::a_charter_with_an_outsized_authority_is_refused`, `a_handshake_does_not_grow_with_the_names_of_other_members_authorities` and
`no_handshake_looks_for_a_path_through_intermediates`.

**Attacked.** An independent review only read this fix and its tests, for other parts of a card that reach a handshake, and for a rotation's two authorities. It found nothing.

**Attacked again.** A later review offered eight more cards on real processes. Those with 80 authorities, with none, with random bytes, or with another member's certificate, name or key were refused. One with 20 MB of text after its certificate was accepted.
The nodes were then slow to start on an overloaded machine, but they scored and trained.

**Cost.** An authority that was not made by `tribunal keys` must have a certificate of at most 2 KB.
