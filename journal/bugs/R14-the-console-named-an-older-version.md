# R14. After a restore the console, and sometimes `status`, named an older version

**How it showed.** Found by an independent tester of the fix of [R13](R13-status-named-an-older-version.md). The ledger and every store went back a version. For about a second after the gateways started, the console's overview had the older number in four restores of five.
With one embedder's disk as the only one left, `status` had it in two of thirteen.

**Cause.** The console took the ledger's word, although its own gateway knew better. And a gateway vouched once any one embedder of all members but one had replied, which could be just before the one that remembered.

**Fix.** The overview names a version only if its gateway is serving it, or has heard the members and has no higher floor. A gateway has heard them once every listed embedder has replied. If some have not, it waits a second, or 5 s if they are all of two members'.

**Tests.** `the_console_names_no_older_version_than_its_gateway_has_served`, in `serving/floors.rs`, and the story `the_members_have_had_their_say_once_every_embedder_has_replied_or_has_had_time_to`.

**Cost.** While an embedder is down, a gateway that starts waits a second longer before it tells the others which version is served.
