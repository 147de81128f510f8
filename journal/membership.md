# Expelling and admitting a member

**Problem.** A member that failed a gate every night, or froze its trainer, kept an old version served for ever. The only way to be rid of it was to found another
consortium, with new version numbers and a new decision log. These are reasons, not measurements.

## Who is who

A member's place in the charter indexes panels, seals and bit sets in about a hundred files, and an expulsion moves the places.

| option | why not, or why |
|---|---|
| A permanent number for each member, everywhere. | Every list by member gets holes, including those of the kernels that score. A set of members is one byte, so numbers would have to be used again after eight. |
| A permanent number beside the place. | It would only repeat the name, which the directory, the metrics and the answers already use. |
| **A place holds within one charter, and the name is permanent.** | A manifest lists its members' names, so whoever holds one can translate. A name that returns with another key does not stand for the old member, since the version's signature must fit too. |

The price is that a place from one charter can be used in another by mistake. Reading found seven such uses: presence, the gateway's metrics, the decision log, the leader's pulse, the
waivers in an order, the alerts' history, and a member's archive, which would have looked for another member's table. So the test expels the second of five members, and not the last.

## Whose consent

A charter is signed by its own members, so by itself it proves nothing: the bank could list two puppets.

| option | why not, or why |
|---|---|
| Carry every earlier charter and its signatures beside the newest. | It is a third file to pass round at each amendment, and a node that lacked it could not start. |
| **List the earlier charters' digests, and compare the members with the served version's.** | That version's signatures show whose keys were in force. A charter must keep all of them but one, so all but one have signed it. Nothing else need be kept. |

So only one member can be unseated between two trainings. A second could not be anyway, since no answer is given with two members missing.

The digest used to cover the parsed terms, which a new release could change. It now covers the exact text.

## Smaller choices

- **The expelled member is missing, and not left out.** Its panels cannot be dropped from a trained model, and a certificate that rested on its data would vouch for what the others had just disowned.
- **The gates that compare with the served version are waived once.** Those figures are partly the expelled member's work. One that had copied the labels would set an AUC that no honest successor could reach.
- **A rollback brings back the old version's terms.** The member that it does without has signed that manifest, which names that charter, and nothing else. `refresh` then puts today's terms on the old weights.

## Found by attacking it

- **A draft could reorder the members.** A review showed no difference, and afterwards every rollback was refused, since the places had moved. An amendment must now keep the order.
- **A new key for the bank stopped the updates for good.** The coordinator signed entries with the new key, and gateways checked them against the served version's. Either key now does, while that version is served.
  Freezing that version's updates instead would have made the members stale, and so stopped the scoring.
- **A second member can hold the training after an expulsion hostage**, and cannot be expelled in turn. Allowing that would let three of five members expel the other two, so it stays, and the threat model says so.
