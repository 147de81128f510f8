# M6. The bank could fill a member's store past its quota

Found by the review of 1.0.0.

**How it showed.** With a quota of 4 MB, the bank left 300 MB of notes by hanging up on `KeepNote` before the older ones were deleted, and 10.7 MB by having one manifest signed under
number after number. Nobody was named (`the_bank_fills_a_members_store_past_its_quota.py`).

**Cause.** The quota counted neither `draw-notes/` nor `signed/`, and notes and heads of the chain were saved and then tidied in a future that the caller could cancel.

**Fix.** Those two folders share an allowance of their own, a tenth of the quota. It is apart from the runs', so a run that has filled the store blocks no rollback. A note has at most 4 KiB.
`chain/` stays uncounted, because `Retire` writes there before it frees anything. Its save and its deletions now run in a task that outlives the caller.

**Tests.** `store::manifests_and_notes_have_a_tenth_of_the_quota_even_when_runs_have_used_all_of_theirs` in `cluster`, and `edge::prying::a_term_has_one_training_stream_at_a_time_and_only_short_notes`.
The chain's task has none.

**Attacked.** An independent review only read this fix, for other folders that the bank can have written, and for calls that are cancelled between a save and its deletions. It found nothing
beyond the tenth. A bank that fills that tenth with notes stops the member's signing, which it could as well do by not asking.

**Attacked again.** A later review sent a real trainer about 6,000 calls of `Retire`, `Sign` and `KeepNote` from six threads, with rising chains and extreme times, and cancelled each within 14 ms. Under a quota of 4 MB the store never
reached 1 MB, `chain/` ended with one object, and the trainer's memory stayed level.

**Cost.** A member whose kept manifests exceed a tenth of `store_quota_gb`, at 4 KiB each, signs no more until it raises that. The error says so.
