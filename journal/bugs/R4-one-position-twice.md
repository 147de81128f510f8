# R4. After a restore, two embedders acknowledged one position

Found by the review of 1.0.0.

One embedder had taken position 3, which its peer had not read. The store was put back, each acknowledged an update at position 4, and one of the two was never served.
`two_embedders_acknowledge_one_position_after_a_restore.py` showed it.

It is the fork of [U1](U1-forked-log.md) by another way. The peer wrote one object, `log/3`, with a loss at 3 and its update at 4. That left the name `log/4` free, and the first embedder still found
an object under the name that it knew.

A loss is now always an object by itself, and the check after each put compares what the object holds, and not its name.

The test is `two_embedders_never_acknowledge_one_position_after_a_restore` in `updates`.

**Attacked.** An independent review ran random histories of two embedders with journals, under updates, erasures, retries, packs, restarts and repeated restores, and the witness with seed 7341 on `bank-store,member-store`, which was clean. Two embedders still give one position to two submissions if the second has heard of the first from nobody. The journal then appends the first again, and the faults in that are under [R7](R7-restore-loses-updates.md).

**Cost.** That of U1, and one more put when an append finds a loss.

**Heirs.** No name is used twice now, so even two equal positions overwrite nothing. `what_two_embedders_acknowledge_on_either_side_of_a_restore_is_all_served` is this history.
