# M5. A stolen secret held up every training, even after it was replaced

Found by the review of 1.0.0.

**How it showed.** A thief of a member's key signed one empty change that ended at position 2^62. After a new key, a repair and a fresh export, every `train` still halted for that member.
The case is `a_stolen_embedder_key_holds_up_training_after_a_new_key.py`.

**The cause.** The coordinator took a step of any length, which raised the member's floor, and the member's log skipped at most 2^32 positions for each repair.

**The fix.** Both sides share one bound, `furthest_position`. The coordinator refuses changes and tables beyond it, and lets no repair claim to end beyond it. A log skips straight to any floor within it,
on a coordinator's word. A gateway's word still moves it by 2^32 at most. The floor is not dropped with the key, since acknowledged updates could then vanish unnoticed.

The bound is the number of microseconds since 1970, and at least 2^48. Fixed bounds were considered first. With those, either a member's thief can creep beyond where the log may skip to, or a
coordinator's thief can send the log beyond where its changes are taken. A bound that grows faster than any log always leaves room. Honest logs stay far below 2^48, so no clock matters to them.
After a theft, a member whose clock differs from the bank's may have to wait out the difference.

**The tests** are in `crates/tribunal/tests/processes/intake/far_positions.rs`.

**Attacked.** An independent review had one embedder claim a `head` of 2^62 in its replies to pings, on real processes. The gateways repeated that to the member's real embedders, which named the honest bank
for a breach of quota and went on skipping after the liar had gone. Other members' updates and erasures were served meanwhile. A gateway now believes a head only up to 2^31 beyond what is announced, so the log skips once and one repair mends it.
`a_false_head_in_a_ping_is_not_blamed_on_the_bank_and_one_repair_mends_it` fails without that. From reading alone, a false `lost_through` keeps the liar's own member missing until the gateways restart, as they do for a new key.

**Cost.** A dishonest coordinator can make a member's log skip much further than before, which one repair still mends. The bank is named only for a position beyond the bound. No format changes.
