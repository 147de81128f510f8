# Rows that were taken with no word of a loss

After a restore, an embedder refuses unknown IDs once it knows of the loss. Before that it takes them, and one may be a lost submission's retry ([E80](bugs/7-E80-a-retry-with-no-word-of-the-loss.md)). None of these options was timed, since the chosen one adds nothing to a commit.

| option | verdict |
|---|---|
| Ask a gateway before each put | A round trip in every commit, and no erasure while the gateways are down. |
| Store each `Made-After`, and withhold only the rows that it would have refused | It withholds fewer, but changes the batches' format, and does nothing for those that 6.0.0 stored. |
| Withhold every row of a batch that follows a lost one and had no sign of it | Chosen. Each head already says what its writer had seen or overlapped. |

## Which batches follow a lost one

A batch from before the loss had not seen the lost ones either, and their own heads, which would say that they had seen it, are gone. So positions decide.

- To doubt all above the stream's last surviving batch would withhold a peer's whole day if that stream had been idle.
- The first build doubted only what lay above the loss's end. It missed a retry that a standing clock had numbered among the lost positions. A stream's name gives its first position, so that is now a second landmark.
- The cursor that names the loss lacks the blind batches, whatever the clocks say. But the gateways' floors soon have both, and an answer would depend on which cursor came first.

## Serving the change

A verdict can now change with no new row, so a note must name the customers.

- The write-off's own batch begins with one, so the member is never present again with the retry.
- A return by a backup writes no note of its own. So an embedder that has seen a gap, or finds it under `updates/missed`, writes one when the last lost batch is back. That note names the batch, which stops the next look or process from writing another.
- We first added the customers to the journal's put-back note. Its readers skip whoever has no repeated submission, so they would have stayed withheld.
