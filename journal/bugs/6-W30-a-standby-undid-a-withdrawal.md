# W30. A standby's restart undid another trainer's withdrawal of consent

**Found by** a tester (a model) of [W10](6-W10-embedders-ignored-a-withdrawn-consent.md)'s fix.

**How it showed.** One trainer withdrew the consent to raw columns, and its standby, which still had it, restarted. Raw updates were embedded and served for about 7 s. With the first trainer down, they were for good.

**Cause.** The note said only whether the consent was withdrawn, so a trainer could not tell a new consent from a restart.

**Fix.** The note lists the addresses of the trainers that have withdrawn. Only a listed one that now consents can begin to end it. If others are listed, they have three rounds of 10 s to repeat their withdrawal, and rows are withheld meanwhile.

| option | why not |
|---|---|
| A trainer remembers its last consent on its disk | A standby on an empty disk would still undo it. |
| Each withdrawal holds until that very trainer ends it | A retired trainer would block a member that has since consented everywhere. |

**Tests.** `a_consenting_standbys_restart_ends_no_withdrawal` and `a_new_consent_overrules_a_trainer_that_is_gone_but_none_that_runs`.

**Cost.** If every trainer that withdrew is gone, another must be started without the consent and then with it. The refusal says so. A damaged note withholds for about 40 s, and no longer 10.
