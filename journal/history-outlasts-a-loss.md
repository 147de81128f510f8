# A version's history outlasts a loss

A version's overlay begins again when the bank's store loses an entry, and at the upgrade from 4.0.0. Gateways need only the new beginning. But `decisions --receipt` and `check` ask about earlier revisions, and four bugs (K3, K9, B2 and B6) came from their reading as a gateway does.

**The rule.** A version's history is every *stretch* of its entries that survives. A stretch runs from an entry that names itself as the version's first, until the next such entry or the first that is lost. Entries are kept for as long as any stretch's version is.

| option | verdict |
|---|---|
| Keep each stretch's last head in the summary. | No. The leader that finds a loss knows the last head that was announced, and not the last that survives. A restore may bring more back later. Heads would grow with each loss. |
| Change no format, and walk back from each beginning. | No. If the store has lost all of a stretch, nothing shows that there was one, which is K9. Each tidying would also have to read entries to know what to keep. |
| **Note the version's earliest entry in the summary, and read forwards from it.** | Chosen. It is one number for each version that has begun again, and other heads keep their bytes and signatures. |

We compared these by reasoning, and measured none.

Reading forwards needs no trusted head, since the bank signs each entry and each holds the digest of the one before. Serving still reads backwards from the announced head, and still refuses at a hole. So does the book of a past version, since the hole may hold an erasure.

Keeping the entries was not enough. Tidying packed only those that lead to the head, and then deleted every loose entry up to the pack's end. It now packs the others too.

An answer at a lost revision cannot be proved. `check` passes it if the last surviving values give that very answer, as they do for most customers, and otherwise counts it as `lost`.
