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
