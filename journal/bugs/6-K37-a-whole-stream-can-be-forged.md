# K37. Whoever can write to the bank's store can add a whole stream (open)

**Found by** the project's own reading of how the log is signed.

**How it shows.** A stream that is copied in from another log is listed with the true ones, and `--check` states no gap.

**Cause.** A stream's name vouches for its key, and nothing vouches for the name. A day's list also takes in whatever the store's index has.

**Why it is open.** No fix has been built. The gateway's signature on each stream is not enough by itself:

- Streams from before 6.0.0 have none, and must still pass. A forger would write one of those.
- An authority is retired long before the log is, and the charter then no longer has the key that checks old signatures.
- A gateway may die before the store hears of its stream, so the mirrors must carry the signature too.

The design that meets these: a stream counts if the ledger or a day's list has it, or else if a gateway has signed it, and a list takes in only streams that count. The signature travels in the stream's beginning and its segments. Older streams that the ledger has forgotten must be listed once, at the upgrade.

**Test.** `a_stream_that_no_gateway_of_the_bank_wrote_does_not_pass_for_part_of_the_log` is expected to fail.
