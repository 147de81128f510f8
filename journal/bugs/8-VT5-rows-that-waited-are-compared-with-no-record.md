# VT5. New customers whose rows waited get replays (meant, and now documented)

**Found** by a tester, a model. Members sent true rows for 300 new customers, who then came by the bank's table. 54 had a `replay` for three nights, and 59 at first in 7.0.0. None had if the bank added them by update too. The manual said that only served rows count.

**Cause.** The members' tables lack them, so each seals "no record", and that sets the peak.

**Decision.** The rule for X65 to X68 keeps this on purpose: a first record is compared with a sealed "no record", since that is how a liar would vouch for a stranger. If a waiting row were exempt, a liar could send its row before the bank's table arrived. `docs/alerts.md` now states the exception, its size, and how to avoid it. No code changed.
