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

**The first independent check did not pass it.** A reviewer (a model) planted stale figures beside correct logged bytes in 40 answers. The old rule caught 33, and the copy none.
So the copy now also works out each such answer's risk, bounds, offer and prediction from its bytes and the twin's heads, in NumPy. A second reviewer (a model) planted 17 kinds of fault, and found none that only the old rule catches. Of 2,927 stale figures, the copy caught all and the old rule 2,570.

| family and seed | with a stand-in | wrong |
|---|---|---|
| `expel`, 640201 | 7,803 | 0 |
| `member-store`, 640202 | 12,803 | 0 |

**What is left.** The old rule raised no alarm in those two runs, and the records in which it did are gone. Both rules miss 8% to 17% of stand-ins that are named wrongly.
