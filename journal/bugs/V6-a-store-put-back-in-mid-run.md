# V6. A store that was put back in mid-run gave a version whose table existed nowhere

**How it showed.** Found by the review of 1.0.0. A member's store went back to a backup during training, with its nodes up. The version was published, and that member's updates,
reasons and refits then failed. The case is `store_put_back_in_mid_run_publishes_half_a_model.py`.

**Cause.** The listing, preprocessing, roster and shards are stored at the ingest, and nothing looked for them again in that term. Even a new term
was content with the shards in the trainer's cache, and never looked for the version's own listing and roster.

**Fix.** The last thing that a seal does is to read the towers, listing, preprocessing and roster from the store, and to list the shards. A loss ends
the term. A term that begins makes the same check, and so stores the table again, or halts if the member's file has changed. A store that goes back
after the seal loses the seal's note too, and the member then does not sign.
The seal also reads every shard back from the store, and deletes one that is damaged, which then counts as lost.

**Test.** `what_a_store_loses_in_mid_run_is_stored_again_before_the_version_is_published`, and `so_is_a_shard_that_the_store_has_damaged`.

**Attacked.** An independent review only read this fix, and found no way round it but a damaged shard, which was then only listed.

**Attacked again.** A later review ran five variants on real processes. An emptied store and the bank's own store were filled again, and a file that had changed meanwhile halted the run. A damaged shard passed the seal, as described above, and
`reasons` then failed for that version. A store that went back after the member had signed gave a version under which that member's updates got 503, until the next `train`, and `status` did not name the member as lagging. Nothing acknowledged was lost.

**Cost.** A trainer reads the roster from its store once more at the start of each term, and once at the seal. The seal reads the whole table back too, which is about 16 GB at full size.
