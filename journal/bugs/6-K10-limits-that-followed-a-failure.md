# K10. The limits on updates that were written after a failing run

**Found by** a review (by a model) of the project's history. What follows is from reading the code.

Those on [an unheard update](6-K6-a-loss-while-the-gateways-are-away.md), [a lost return](6-K13-a-repair-loses-a-return.md) and [two lost erasures](6-K4-a-repair-took-one-erasure-for-another.md) are fixed, and [K15](6-K15-a-fast-clock-passed-an-erased-row.md) has its own entry. Two are left.

## A forgotten, cut-off embedder

It could go on acknowledging rows for an hour, while gateways that had never heard of it certified the ones that those replaced.

**K6's fix has ended that.** An embedder that reaches no gateway acknowledges nothing, as `an_update_is_acknowledged_only_once_its_loss_would_be_reported` shows. Its caller gets 503, which promises nothing about the row.

What remains is a row that was acknowledged before the cut, whose gateway has since lost its disk, while its embedder and its store are out of reach. Every node that a gateway can reach then holds what it would if that row had never been sent. [R26](R26-an-embedder-that-both-records-forgot.md) shows that no rule can refuse in the one case and answer in the other.

## A gateway that returns after a repair reports a further loss

That report is true: the gateway has the name of an acknowledged batch that no running node knew of. The repair could not have named it, since the nodes that were up held the same bytes as if it had never existed. Nor can anything show that the operator's files covered it, since only its name is left. To let the first repair cover it would give up an update in silence, and to wait for every gateway would let a dead one block all repairs.
