# V35. An embedder that died at the wrong moment kept a gateway from pinging the rest of its member's

**How it showed.** Found by a developer while tracing why `embedders_and_gateways_are_added_and_removed_while_running` sometimes hung on a saturated machine. One of a member's three embedders had exited. One gateway then heard neither of the other two,
for as long as it was watched, so the member was missing there and no new version became ready. An independent tester met it too, by killing one embedder of each member.

**Cause.** A member's embedders take turns to be pinged, and waited for a turn under one lock. The task of an embedder whose connection had failed stopped polling that wait, but kept the lock, or its place in the queue, until that embedder came back. Release 1.0.0 has this too.

**Fix.** A turn is a time that is reserved at once, and nobody holds a lock while waiting for it.

**Test.** `an_embedder_that_dies_while_it_waits_for_its_turn_keeps_no_other_from_being_pinged`, in `gateway`.

**Two tests were wrong as well.** The embedder that the first adds had exited because its intake was given its peer's address, which the test outran on a quiet machine. It now has its own.
`a_gateway_answers_what_it_has_taken_on_before_it_stops_and_a_killed_one_costs_a_retry` needed all of a `load` to be answered, but `load` sheds what is 100 ms late. It now uses a client that sheds nothing, and needs every answer to be full, 900 of them after the kill.

**Cost.** None.
