# K51. SeaweedFS's watchdog outlived its server

**Seen.** In one full run of the tests, a frozen store server was never started anew. The start script's watchdog had complained once that its earlier server's process did not exist.

**Cause.** The watchdog went on for as long as any process had its server's ID. A busy machine gives an ID out again within seconds. We infer that the first server's watchdog lived on in that way, took the test's one sign of a freeze, and signalled whoever had the ID. On a member's machine it could likewise kill an unrelated process, unless the supervisor ends the whole group, as systemd does.

**Fix.** The watchdog goes on, and kills, only while the server is still its parent.

**Test.** `the_recipes_watchdog_ends_with_its_server_although_the_id_is_still_in_use` keeps the ID in use by not waiting for the dead server.
