# V21. After the bank replaced its secret, a restore forgot draws

**How it showed.** Found by the review of 1.0.0, by reading. The members' notes bore a tag from the old secret, so the bank took them all for forgeries.

**Cause.** A note was believed only by its tag.

**Fix.** A note is also believed if two members hand back the same bytes, since one of them is honest. Every member stores a note before any gradient is sent, so there are two unless their stores are old as well.
Signed notes would need the bank's earlier keys, which the same restore may have taken.

**Test.** `draws::tests::a_note_from_before_the_bank_replaced_its_secret_counts_if_two_members_hold_it` in `coordinator`.

**Cost.** Two members together can now make the bank count a draw that it never made. They cannot make it draw.
