# Close nothing until room runs out

**Problem.** The first listener stopped accepting when full, and closed connections that had gone without a scored answer for two minutes,
or for a second when room was scarce. So loiterers kept newcomers waiting, while a client that got 404s or 429s, or only asked `/readyz`,
lost its connections. The metrics port had no bound at all. We found this by reading.

**Options.** Timeouts for each stage (handshake, head, idle, write) need one rule for each attack, and cannot tell an attacker from a client with
thousands of warm connections. Limits by address fail behind a load balancer. We built neither.

**Choice.** Always accept. When full, close those who have never shown a token, oldest first, and then whoever has been quiet longest. A quarter of the room is kept
for strangers, since every client begins as one. Memory is bounded by bounding each connection: 16 KiB of head, 2 KiB of a single body, and for
HTTP/2 256 streams, for which it counts as 32 connections. Batch calls share 256 MiB for their bodies and unsent answers, and a client that leaves its
answers unread for 10 s is closed.

**A wrong guess.** Strangers too were first ranked by how long they had been quiet. The loiterers test then failed twice on a heavily loaded machine:
loiterers whose bad requests had just been read outranked a newcomer that was yet to be read, and it was closed. Strangers now go in the order of their arrival.
The cost is that a long-lived connection with no token, such as a `/readyz` prober's or a metrics scraper's, is the first to be closed when room runs out,
however often it talks, and has to connect again.

**Not covered.** A token's holder can use up that 256 MiB, and so have others' batch calls refused, though not their single requests. It can also displace
others' idle connections. A flood of handshakes or requests costs processor time like any [overload](overload.md).
