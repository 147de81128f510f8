# Acknowledging after the bank has heard

## The problem

A member acknowledged an update once its store and one journal had it. If both were then lost before a gateway had the batch's name on its disk, no node could notice, and the replaced row was certified ([K6](bugs/6-K6-a-loss-while-the-gateways-are-away.md)). The window was half a second with the gateways up, and otherwise their whole outage.

## The options

| option | outcome |
|---|---|
| Wait for a gateway only while one is in reach | Not built. It closes the half second and leaves the outage, which is what the tester showed. |
| The bank notes that it did not hear an embedder, and doubts the log once no journal can vouch for that time | Not built. A gateway cannot tell a cut-off embedder from a dead one. So embedders that crash and return on empty disks would need a repair by hand, though that must mend itself. Every surviving byte is the same in both stories. |
| Tell another member's nodes | Not built. Members have no lines to each other, and one that is cut off reaches nobody. |
| Wait for a gateway's disk, by way of the pings | Not built. It takes two more pings, which is up to 400 ms where embedders take turns. |
| Wait for a gateway's disk, by a call of its own | Chosen. No promise says that updates are acknowledged without the bank, and `update` could not return without a gateway anyway. |

## The design

Each gateway keeps one `Record` call open at each embedder, on the pings' connection. It says what `heard.json` has of that member, and is answered once the log has more. The gateway writes that, and calls again.
The intake answers 200 only when some gateway has named the submission's batch. It answers 503 once none has called for 3 s, or after 10 s.

The batch is stored either way. So an erasure that is sent while the gateways are down takes effect when they start, and a retry finds it by its ID. Stays and the hour of isolation are still needed, since what is stored may be served.

A repair does not wait. It must work while no gateway can start, and if it is lost, the loss that it made up for is open again.

One gateway is enough. To want two would stop updates whenever one of two restarts.

## Cost, and what is left

No member gets an acknowledgement while it is cut off from every gateway, or while none can write to its disk. Each one waits for a round trip and a write there.
Those writes begin at least 30 ms apart, so a caller that waits for each reply gets at most about 33 a second. Calls that overlap share a write. The effect at full size has not been measured.

If every gateway that has recorded a lost update is down, or has lost its disk too, the loss is reported only when one returns.
