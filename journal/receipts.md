# Receipts, and what the members sign

The bank's gateway sees every contribution and writes the answer, so nothing but a receipt stops it from making one up.

    tribunal score --dir DIR --receipt 42 > answers
    tribunal heads --dir DIR --out heads
    tribunal verify --charter DIR/charter.toml --heads heads answers

A receipt holds the signed manifest, each member's opening with a proof up to its root, and a proof of the customer's alerts.
`verify` trusts only the charter. It computes the answer with the gateway's own rule, writes it as the gateway would, and compares
field by field, so a field that is added to answers later is checked without anyone remembering to. Heads leave with the versions
that are retired: an auditor should fetch them each night.

## From a page to the root
An opening reaches only the top of its page. The rest of the way is the crown, 80 MB a member at 40 million customers.

| option | why not, or why |
|---|---|
| give auditors the crowns | 400 MB for each version |
| a tree of our own over the crown | a second hash construction to get right |
| **Bao slices** | the root is already the crown's BLAKE3 digest, so nothing about seals changes. A proof is one 1 KB chunk and 64 bytes a level |

A gateway builds Bao's tree when a version's first receipt is asked for, off the serving threads. Other requests pay nothing: replies from
embedders are kept by reference until their batch ends. Receipts are for single applications, since each is tens of kilobytes.

We planned to take alerts as recorded. But they are an object with a signed digest too, so the same proof covers them, and a
gateway cannot drop one to certify an answer. At first that proof was a Bao slice of the alerts' file. A review found that this gave too much away:
a slice holds a whole 1 KB chunk, and so showed the alerts of 340 other customers, whom anyone with the list of IDs could name. The alerts are now
sealed with salted leaves, as embeddings are. That costs the bank one more hash for each customer when it publishes.

The test changes every leaf of four receipts, and adds and removes every field and element. Writing it showed two parts that could be
changed unnoticed. A Bao slice starts with a length that it does not vouch for, so the manifest now signs the roster's size instead.
And signatures beyond the last member's were ignored.

**Not proved:** that a missing member was missing, or that it failed its seal. Embedders do not sign replies. So the bank can turn any answer into
a degraded one with a valid receipt, and a mismatch is attributed to its member for the bank, not for a third party. A degraded answer is always referred.
A receipt does not show that its version was the active one. It shows five embeddings, and so needs the `explain` permission.

## What a member checks before it signs
That the charter is its own, that there is one seal for each member, that its place holds the seal that it made over these very
contents, and that it has signed nothing else under this number. It cannot check the heads, the alerts or another member's seal. Its signature only pins them.

The last check was a read and then a write. A bank could have asked a member's two trainers at once, and got two manifests signed as one version.
Our stores have no compare-and-swap, so a trainer now writes its claim under the manifest's digest and then lists the claims. In a race, one at least sees the other and refuses.

A member could also hand over a crown that it had no openings for, and so be missing for chosen customers all day. The bank now sees every opening before anyone signs.

## Making them quicker
A receipt hashed 1,024 leaves of each of six seals, of which its proofs show 32. A gateway now remembers the 32 hashes of each page's chunks, in a kilobyte, and a proof hashes only its own chunk.
The bytes are the same. Keeping every leaf would have taken 192 bytes a customer. This takes 6, and at most 64 MiB a seal. Half of what was left went on searching the proofs' digits for characters to escape, so they are now written raw.
The last signed head is remembered too, which saves reading the store. We did not time that.

In `bench/decisions.py`, with 500,000 customers on a very busy machine, a receipt took 1,187 to 1,233 µs of a 4.0.0 gateway. The first change gave 703 to 816, and both 318 to 353, each in a build less optimised than a release.
That is 0.13 to 0.15 of a plain answer's rate, where it was 0.03 to 0.04. But plain answers are dear at the benchmark's 64 connections, and beside a gateway at its peak the ratio is far lower.

## After the fact
`decisions --receipt` replays a kept version to the decision's revision. An answer from before its version's first change names a revision whose entry goes with the version before.
Keeping those entries would keep erased rows. So such a receipt cites a later head, which says where the version's changes begin.
