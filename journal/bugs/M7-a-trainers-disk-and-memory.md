# M7. The bank could fill a trainer's disk and memory

**How it showed.** Found by the review of 1.0.0. Inputs that were supplied through one trainer and retired through the other left 440 MB on the first one's disk, under a quota of 100 MB. 48 `Train` streams in one term took
its memory from 130 MB to 1,480 MB (`the_bank_fills_a_trainers_disk_and_memory.py`).

**Cause.** Only `Retire` cleared a trainer's copies, and every stream built a learner of its own.

**Fix.** Before it reads or keeps an input, a trainer clears its copies if they take more than its store's quota. Dropping other runs' copies at `Begin` would not have been enough, since the bank can
do the same within one term. A second `Train` stream in a term is refused while the first is open.

The length of the roster sets a trainer's memory, so a member bounds it with `max_roster_mb`. The bound never comes from the member's own table, whose size it would tell the bank.

**Tests.** `edge::floods::the_bank_cannot_fill_a_trainers_disk_by_freeing_the_store_through_another` and `edge::prying::a_term_has_one_training_stream_at_a_time_and_only_short_notes`, and `training::inputs::a_member_can_bound_the_roster_that_sets_its_trainers_memory`.

**Attacked.** An independent review found a way round the one stream. The bank leaves two long replies unread, and then makes one `Embed` or `Seal` call in each new term. Each waited for room
and kept its term's roster and tables, up to the 64 calls that may be in flight. That wait now ends with the term, which `edge::prying::a_call_that_waits_behind_unread_replies_keeps_no_earlier_term_in_memory`
shows. The clearing was only read. It happens only where an input is read or kept, and leaves loaded tables readable, so a large honest run fetches again once in a term and not in each step.

**Cost.** A trainer lists its own disk for each input. One whose unpacked copies exceed `store_quota_gb` fetches them again in each term.
