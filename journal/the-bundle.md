# Scoring from a local bundle

**Problem.** Every application used to cross the network. A gateway gathered applications into batches, asked an embedder of each member for their
embeddings, asked a second embedder if the first was slow, and checked a Merkle path for each reply. Yet the coordinator had already downloaded every one of those embeddings, to look
for replays. The second fetch protected nothing. It cost a round trip (a p99 of 42 to 44 ms with sites 20 ms apart), it told four companies who was applying for a loan, and it let a liar
fall silent for one chosen applicant. The last commit with that path has the tag `lookup-path`, and is the parent of "Score from a verified bundle in memory, and ask the members only whether they are present".

**Choice.** Members send their sealed embeddings once, the bank stores them with the version, and gateways score from memory. [The two paths were measured side by side](lookup-against-bundle.md).
The batcher, the hedging, the embedders' tables and the `seal_mismatch` alert went with the old path. A member's store no longer keeps 104 bytes of Merkle pages for each customer and version.

## How a gateway verifies 200 million embeddings

The old seal was a Merkle root over salted leaves, and a gateway checked five hashes for each contribution as it came. Checking the whole tree at load would
take about 400 million hashes for 40 million customers. At some 60 ns each that is 24 core-seconds, by our estimate, taken from a gateway that is also scoring.

| option | what a gateway hashes | what a receipt shows |
|---|---|---|
| the salted tree alone | two small hashes a contribution | one customer |
| the file's BLAKE3 digest alone, with Bao slices as receipts | the file, at memory speed | a kilobyte of the file, which is 146 other customers' embeddings |
| **both, in the signed manifest** | the file, at memory speed | one customer |

The two commitments cannot disagree, because the bank computes both from the embeddings that it received, and the member signs only if it got the same. That also removed a call:
the member used to send its root, and then the embeddings for the bank to check against it.

The tree became simpler too. Its leaves are laid end to end in pages of 1,024, and BLAKE3's own tree does the rest, so we no longer hash any inner node ourselves. That halves the hashes for
each row. Salts are derived from one key, and only the pages' digests are stored: 1.25 MB a member at 40 million, where it was 80 MB. A receipt computes the one page that it needs.

## Mapped, or copied

The design said to map the bundle from the gateway's disk. We copy it into anonymous memory instead, for three reasons. A mapped page can be evicted, and then an answer waits for the disk.
A page that is read again has not been verified again, so a file that is damaged in place would be served; the test `no_part_of_a_corrupt_bundle_is_served…` overwrites a running gateway's files to show that it is not.
And anonymous memory can use huge pages, which suits random look-ups. The price is that two gateways on one machine do not share their bundles.

Two details keep a load from disturbing scoring. The copy on the disk is flushed a megabyte at a time, because a file system can make the decision log's sync wait for another file's unwritten pages.
And a bundle that is dropped is freed on a thread of its own, since its last reader is usually a thread that answers clients. Both are precautions: we did not measure the system without them.

## What a degraded answer is

It used to be the median of the four panels without the missing member, with no bounds. The attack lab showed that a liar could flip nearly every such prediction. Now the missing member's
sealed embedding is at hand, so a degraded answer is the ordinary one with another status, and the rule for four panels is gone. One thing was lost. A receipt used to show a missing member by lacking its
contribution, and now it cannot show presence at all.
