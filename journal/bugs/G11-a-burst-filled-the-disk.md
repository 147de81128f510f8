# G11. While the store was away, one token's burst could fill a gateway's disk

Found by the review of 1.0.0.

**How it showed.** It was read from the code. A token may send 400 million applications at once, which is 12 GB of log, and each restart renews that. A full disk stops every token.

**Cause.** The burst is there for scoring every customer again, and took no account of whether the store was taking the decisions.

**Fix.** While 10 million decisions wait in a gateway's outbox, each token is also held to 40,000 applications a second, with ten seconds' burst. The outbox is counted at each start, so a restart renews nothing of note.
Scaling the burst to the roster was not chosen, because it leaves a large consortium as it was, and refuses a small one's tests of load while the store is well.

**Test.** `while_the_store_is_away_a_token_fills_the_disk_little_faster_than_an_honest_one` in the gateway's `quota`.

**What remains.** A token at that rate cannot be told from an honest lender, and in a long enough outage either fills the disk. `docs/decision-log.md` says how much room an hour needs.

**Cost.** A lender that scores everyone again is refused for `overload` beyond that rate, if the store falls 10 million decisions behind.
