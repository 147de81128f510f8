# M15. A member's words could turn the text round

Found by the review of 1.0.0.

**How it showed.** By reading. `cluster::quote` let U+202E and its kind through, so a member could reorder the line of `status` in which its words appear.

**Cause.** `char::is_control` covers neither the bidirectional controls nor the separators of lines and paragraphs.

**Fix.** `cluster::is_control` covers them, both in quoted words and in the names under which nodes enlist.

**Test.** `tests::a_quotation_cannot_turn_the_text_round` in `cluster`.

**Attacked.** An independent review searched the code for other filters of members' words, and found that `tribunal notice` had a filter of its own, which let these controls through in reason codes. It now uses
`cluster::is_control`, as `a_members_words_cannot_turn_a_notice_round` shows.

**Cost.** None.
