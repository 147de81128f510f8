# K14. The witness took a missing member's stand-in for a stale row

**Found by** a review (by a model) of [the last check](../the-last-check.md), which had dismissed two alarms by reading.

**How it showed.** The witness tells an answer's rows from its figures. A member that is missing for an added customer gives zeros, for which the twin has no figures, so some fit another combination of rows by chance.

**Cause.** The witness's. Tribunal is unchanged.

**Fix.** A copy of the witness judges such an answer by the other members' bytes in the decision log. It learns which row gives which bytes from answers that the twin has confirmed. Before, these answers went unchecked unless their figures happened to fit.

**Test.** One run of each family, on 6.0.0, with each record checked in both ways.

| family and seed | answers | with a stand-in | violations by figures | by bytes |
|---|---|---|---|---|
| `expel`, 630101 | 1,158,601 | 1,337 | 0 | 0 |
| `member-store`, 630102 | 1,168,555 | 15,906 | 23 of P31, for one customer, with the telecom missing | 0 |

In both records, a planted chance fit alarms only the old rule, and a planted stale row only the new. Our first version missed that stale row in one record, where the member's "no record" was itself all zeros.

**What is left.** Nobody else has checked the copy. It does not check that such an answer's figures follow from its bytes. The records of the earlier alarms were not checked again.
On 6.0.0 the witness must also accept a data change in its first training, since [its tables are unlike its history](6-T18-a-history-in-another-unit.md).

**The independent check did not pass it.** A reviewer (a model) planted stale figures beside correct logged bytes in 40 answers. The old rule caught 33, and the copy none. It must recompute the figures from the bytes before these alarms count as false, so K14 stays open.
