# F40. A refresh cancelled the training that an amendment causes

**Found by** a tester (a model) of a lender's work, as a lead. A tester (a model) of the clients confirmed it.

**How it showed.** After an amendment and a `refresh`, the next night only refitted the heads.

**Cause.** The schedule took the served version's charter for that of its towers, but a refresh puts today's charter on old towers.

**Fix.** The ledger keeps the charter under which new towers were last served. Until the first training under 6.0.0 it has none, and the version's stands in.

**Test.** `a_refresh_after_an_amendment_leaves_the_next_night_to_train`, which fails without the fix.

**Cost.** One training after such a refresh, which spends no member's consent.
