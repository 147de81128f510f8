# When a client leaves a gateway that is ready

A gateway whose own line to a member is slow refuses with 429, and one whose line is cut answers `degraded`. Both stay ready, and both clients stayed on them: 91% refused with `load --near`, and half of all answers degraded with two equal gateways.
The same replies also come when no gateway would do better: in an overload, while a member is away, and for one customer whose update waits.

| option | why not |
|---|---|
| The gateway says that it is not ready. | It cannot tell its own line from the member's being away. All gateways would leave their load balancers together. |
| Retry every 429 or `degraded` answer. | The budget allows one call in ten. Without it, a member's absence would double the load and the log. |
| Rest a gateway after one such reply. | One customer's waiting update would move all traffic to the other site. |
| Check a shunned gateway by the clock alone. | For a caller with one call a second, every call would be a check. |
| Count any reply as a check. | We tried it. In a test with an unknown customer in every third call, each check fell on one, and the gateway was never taken back. |

Only the last was built. The others were rejected by reasoning.

**The rule.** A gateway *ails* after eight replies in a row with no full answer, and one full answer ends that. Unknown customers count neither way. An ailing gateway ranks below every other that is up and has room, so it never causes a call to be shed, and when all ail, the usual order holds.
It is checked with a real call after 20 calls and 0.2 s. If that falls short while another gateway is well, it is made again there, from the budget of retries.
