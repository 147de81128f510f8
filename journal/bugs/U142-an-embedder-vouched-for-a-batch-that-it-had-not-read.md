# U142. An embedder vouched for a batch that it had not read

**How it showed.** The process test of [U35](U35-a-new-gateway-knows-no-retired-embedder.md) failed once, at a load of 350. A gateway served an overdue old row with its member present. Five more runs passed.
An independent check then reproduced it with a coordinator that could not write entries. At the bank, an erased customer stayed certified past the lease. The fix held under the same script.

**Cause.** One embedder acknowledged an update and took its leave, while its peer had no store. A gateway had heard of the batch, and showed its name to the peer. The peer's replies then had a cursor that covered it, which the gateway took to mean that the peer had read it.
But the peer times only what it has read or found missing, so it said that nothing was waiting, for as long as the store was away. It needs a ping to reach the first embedder between its acknowledgement and its leave, and the update to stay unserved.

**Wrong guess.** The same test had failed twice before, and we decided that it was too strict, since a served update leads to the same cursor harmlessly. We had seen the mechanism, and did not ask what else could show a name. The fix of U141 then let restarted gateways show unserved names too.

**Fix.** A reply's cursor covers only what the embedder has read or looked for in vain, `Index::examined`. The test's assertion is strict again.

**Not chosen.** Timing a named batch from the last good look. An embedder cannot know whether that batch has rows, so an empty one could make the bank missing throughout an outage.

**Cost.** As in 4.0.0, the member is missing during such an outage even if that last update was served.
