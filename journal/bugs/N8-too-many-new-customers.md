# N8. Too many new customers stopped every erasure, and then scoring

Found by the review of 1.0.0.

**How it showed.** The bank handed in 4.25 million new customers, which were accepted. At 4,194,304 roster changes `erase` never returned, and the other members' updates stalled too.
The case is `too_many_new_customers_stop_every_update.py`.

**The cause.** An embedder gave no changes at all for a version that had reached the limit, and the intake never looked at it.

**The fix.** The bank's intake counts the additions and erasures that the served version makes of the log (`embedder/headroom.rs`). It refuses new customers beyond three quarters of the limit,
and erasures only at the limit itself, and says how to make room. It counts only once the log is long enough for that to matter. A full version goes on taking rows for known customers, from every member.

The count is for the served version, and not for the oldest that is kept, so that one `refresh` makes room. An older version that has no room for the bank's next entry says that it can never catch up,
which halts a rollback to it with that reason.

At first each embedder reserved room only for its own submissions, so two could together pass the limit. Now a count says up to which position it holds, even if every entry in between is full of changes.
The append checks that, and a submission that comes later is counted again. This replaced the reservations.
The test is `a_submission_is_not_taken_once_another_embedder_has_used_the_room_that_it_counted_on`, in `updates`. Within 8,192 changes of a limit, the bank's submissions are taken one at a time.

**The test** is `new_customers_are_refused_before_they_leave_no_room_for_erasures`, in `crates/tribunal/tests/processes/intake/headroom.rs`.

**Attacked.** An independent review read the count and the reservations, and reran the case, which holds. It found nothing, but ran no variant, and so not the race between two embedders either.

**Cost.** A version takes 3,145,728 additions where it took 4,194,304. Once the bank's log has 2.6 million rows, an embedder that takes a submission reads the log once for each served version,
and keeps a key for each roster change. No format changes.

**Attacked again.** A later review ran that race against the reservations, on real processes, and won it in one try of two. That is [N25](N25-two-embedders-passed-the-limit-together.md).
