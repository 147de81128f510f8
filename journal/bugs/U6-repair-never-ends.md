# U6. If the bank could not give its changes under the served version, scoring never came back

Found by the review of 1.0.0.

The bank's store was put back, and either lacked the served version, or the bank had a new key. The documented steps then failed, and every application was refused. R1 is the same bug.
`train_never_ends_after_the_banks_store_is_restored.py`, `lost_updates_cannot_be_repaired_after_a_new_key.py` and `lost_updates_cannot_be_repaired_without_a_served_version.py` showed it.

There were two deadlocks. An embedder took no repair until a gateway named a version, and no version could be made until the repair. And the sequencer announced nothing until the bank had caught up in
the active version, which it could not load, while it allowed no switch without an announcement.

An embedder now takes erasures and the repair's mark with no version, while a loss is open. Rows still need one, and the refusal says to export the table afresh. The sequencer also announces, after its
usual 6 s, a head in which the bank has caught up in the next version. Gateways see from that head that the bank is behind in the active one, and refuse until the switch.

The tests are `a_bank_that_can_catch_up_only_in_the_next_version_lets_it_be_served` in `commit`, and `a_repair_needs_no_served_version` in `intake/journals.rs`.

**Attacked.** An independent review read the fix, and ran the witness with seed 7341 on `bank-store,member-store`, which was clean. It tried no variant of its own.

**Cost.** If the overlay is begun again during a roll-out, and the bank takes over 6 s longer to catch up in the active version than in the next, gateways refuse until it has, or until the switch.
