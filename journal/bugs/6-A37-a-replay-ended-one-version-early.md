# A37. A `replay` ended one version early if the table lacked the latest update

**Found by** a tester (a model).

**How it showed.** An alert on a row that each version was sent again lasted 29 of its 30 versions.

**Cause.** An alert's last version seals the alert, and already brings the peak down to the view. A row that was sent again was judged by that peak.

**Fix.** A sealed `replay` stands in its last version for as long as the row has the view that was accepted. No other version takes that over.

**Test.** `a_leap_between_two_updates_is_alerted_in_thirty_versions` had pinned the 29, and now asks for 30.

**Cost.** None.
