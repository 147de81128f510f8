# S2. The death of one store server crashed a second

Found by the review of 1.0.0.

**How it showed.** Under many writers, killing one SeaweedFS server made another panic. The third had no quorum, and took no writes until somebody
started one of them. The case is `one_lost_store_server_crashes_a_second.py`.

**Cause.** The panic is SeaweedFS's own. Our recipe and `bench/servers.sh` started each server once.

**Fix.** Both now run the server, with the `weed fix` before it, under a supervisor: a unit with `Restart=always` in the document, and a loop in the script.

**Test.** `the_script_mends_and_starts_a_store_server_again_when_it_dies` runs the script with a stand-in for the server. The case
held through six kills and five panics. An earlier run of it, on a badly overloaded machine, gave no verdict: the three servers did not all take puts
within its minute, and their logs were not kept.

**Attacked.** An independent review killed and froze the script's servers under a feed of updates (see S1). Updates were taken again after each fault.

**Cost.** None. Each such panic still costs an election, and the document says so.
