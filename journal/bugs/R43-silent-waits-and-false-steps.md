# R43. Submissions waited in silence, and two steps of the page on recovery were false

Found by an independent tester who followed `docs/recovery.md`.

- **`update` and `erase` printed nothing for a minute** while every embedder refused them and said why, as when the store lacks the served version, or an ID may be a lost one. They and the other commands that call a member's embedders
  now print each embedder's reason once a call has failed for 3 s, and keep trying. `r43_a_submission_that_no_embedder_takes_says_why_while_it_keeps_trying`, in `commands`, was seen to fail without that.
- **"`train` again" was not enough for an emptied store.** The store had held the position of the member's table, so the run halts if any update differs from the table, and it said that the table had changed.
  The halt is right, since [a position is never guessed](N1-a-date-taken-as-proof.md). The message now names both causes, and the page says to state the position.
- **`repair lost-updates` fails if it is run again after it has ended.** That is kept. The embedders then know of no loss, and the command hands in none of its files, so success would be a false answer if they had only not noticed the loss yet.
  The page now says so, and how a script can ask.

**Cost.** Those commands may print one more line to standard error for each call.
