# A dismissal may never cost service

**The problem.** The leader [dismisses](votes-of-the-mirrors.md#a-silent-gateway) a gateway that is silent in the ledger and holds an update up. But such a gateway may be dead, or may be answering well under its lease.
It dismissed the only gateway that could answer ([X83](bugs/8-X83-the-only-answering-gateway-is-dismissed.md)), and one on a slow line again and again ([X84](bugs/8-X84-a-slow-gateway-is-dismissed-again-and-again.md)). A dead gateway must still cost only about 2 s.

| option | outcome |
|---|---|
| Compare the two registrations | Not built. The silent one's is stale. If a member has since come back to it, the dismissal costs service. If a member has since left both, a dead gateway costs a lease, which any member could bring about. |
| Have the leader time each gateway's renewals, by name | Not built. The first slow renewal is already too late, and coming back over such a line takes about six calls. A new leader would begin again. |
| Double the patience after every dismissal | Not built by itself. A gateway that froze twice would hold erasures up for longer each time. |
| **Ask the mirrors** | Built. A gateway pings them many times a second, and each ping says how full its answers are and how much patience it wants. One that they do not hear gives no answers, and gets the least patience. |

The leader already called every mirror before a dismissal, to see that all could be told. That call now brings the gateway's last word.

In X83's case 96 of 96 applications were answered. In X84's the slow gateway refused none of 200, and was never dismissed. Each was run once, on a busy machine.

The rule only ever withholds a dismissal. The search of the dismissal's steps lets any step come at any time or never, so it covers this unchanged.

## What it does not give

A lost site still costs a lease ([X90](bugs/8-X90-nothing-is-reported-served-after-a-sites-loss.md)). The surviving mirror can say that it does not hear the lost gateway, but that one may be answering through its own mirror, with the store standing in. [That was mended later](dismissing-through-the-store.md).
