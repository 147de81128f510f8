# U56. An append that was held up made an overdue update fresh again

Found by an independent tester of the clients, who froze an S3 server.

**How it showed.** No coordinator ran. One embedder's put landed, and the embedder was then paused for 25 s, while its peer acknowledged the client's retry. When the first came back, the replaced row and an erased customer were certified for another lease.

**Cause.** An embedder dated its own entry from the end of the append, and a gateway takes any one embedder's word that nothing is overdue.

**Fix.** The entry is dated from just before the put.

**Test.** `an_entry_has_waited_since_its_append_began_however_long_that_was_held_up`, in `updates`.

**Cost.** The time that a put takes now counts towards the update's wait.

**Attacked.** An independent tester ran the first script again, and it held.

**Heirs.** `a_change_has_waited_since_its_put_began_however_late_that_is_answered`, which showed that [this bug had come back](6-U56-a-late-put-made-an-update-fresh-again.md).
