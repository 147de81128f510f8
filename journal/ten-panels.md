# Ten panels of three

## Problem

In a plain split network, one member's embedding can carry the whole prediction. Our [attack lab](attack-results/attacks.md) flips 69% of
declines by replay and 94% by crafting. Detectors do not close that: an attacker that rehearses against our alerts is caught under 1% of the time.
So the bound must hold whatever a member sends.

## Options

These figures are **the prototype's**, on its own synthetic world, at 80% approvals. The attack lab measures the first three and the last
again, on ours.

| top layer | AUC | certified |
|---|---|---|
| a plain split network | .822 | none |
| a majority of five single-member models | .782 | 84% |
| a majority of singles and pairs | .799 | 72% |
| a majority of the ten triples | .816 | none: each member sits on six |
| **ten triples that must agree** | **.815** | **65%** |

We took the last, since it gives up the least accuracy of those that certify anything. Ours gives .805 to .810 with 62% to 63%
certified, on a world where pooled LightGBM gives .811 to .820. An `agreement` dial, since removed, moved towards the second row, and
[the frontier](frontier.md) records our attempts to do better than that trade.

We reproduced the prototype's enumeration: of all 1,310,720 changes that one member can make to the votes, none flips a certified
answer, and a member is in `could_flip` exactly when some change of its own flips the prediction.

## What it costs to serve

Little. A member's seven towers are one matrix product, computed before any request. The eleven heads take about 0.4 µs an
application, and a gateway serves 91% of what it would with one plain head ([one machine](one-machine.md)).
