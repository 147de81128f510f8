# VU2. Between a member's admission and its first training, a site's loss costs a lease (open)

A tester, a model, found it. In 7.0.0 every loss of a site costs one.

**Trigger.** Admit a fifth member, and lose a site before `train`. A change was reported as served after 16 s with a lease of 15, and otherwise after 2.5 s.

**Cause.** `Voters::ask_after` takes the lost gateway to have all of the charter's members, but the survivor counts the version's seats.

**To try.** Presume the served version's seats. Nothing has been tried.

**Test.** None yet.
