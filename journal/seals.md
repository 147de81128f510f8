# Seals: pages of sixteen, under a crown

*A gateway now holds every embedding, and the tree is simpler. See [the bundle](the-bundle.md). This entry describes the first design.*

## Problem

Every contribution comes with a proof that it was sealed for this customer and version. At 40 million customers a full Merkle
path is 26 hashes, for each of five members, on every request. A gateway may use 2 GB, and holds two versions in a roll-out.

## Options

The gateway can keep one level of each tree, and check only the path up to it. These figures are arithmetic, for 40 million
customers and five members.

| level kept | hashes an application | bytes an application | gateway, for one version |
|---|---|---|---|
| the root | 135 | 4,380 | nothing |
| one hash for 256 rows | 45 | 1,500 | 25 MB |
| **one hash for 16 rows** | **25** | **860** | **400 MB** |
| the leaves | 5 | 220 | 6.4 GB |

We chose 16. That level, the *crown*, is a mapped file, so it is page cache and not heap. The embedder keeps each group of 16
as one *page* with its little tree, 1,664 bytes in a row, so a lookup is one place on disk and no hashing.

## Measured

We built four values of `PAGE_HEIGHT` in `seal.rs`, and ran `bench/gateway.sh peak` with each in turn: one gateway core of a busy shared
machine, and 200,000 customers. Bytes and crowns are arithmetic, as above.

| height | gateway µs an answer, three runs | bytes an application | crowns at 40 million |
|---|---|---|---|
| 2 | 25.1, 21.9, 18.6 | 540 | 1,600 MB |
| **4** | 33.4, 23.0, 22.6 | 860 | 400 MB |
| 6 | 33.5, 22.5, 21.2 | 1,180 | 100 MB |
| 8 | 23.9, 23.0, 21.9 | 1,500 | 25 MB |

We expected each level to show in the time. From 4 to 8 it is lost in the noise. Height 2 may save a few µs, but two versions' crowns
would take 3.2 GB. So 4 stays, for its fewer bytes between sites, and 6 is the one to try where gateways are short of memory.

## No tree above the crown

BLAKE3 is itself a Merkle tree, so the seal's root is simply the crown's digest. The cache that checks every object by its
digest thereby checks the crown against the signed manifest, and we have no code for the upper 22 levels.

With one-byte embeddings ([embedding-precision.md](embedding-precision.md)), a leaf is 52 bytes: customer, salt and 28
values. That is one BLAKE3 block, as is each node.
