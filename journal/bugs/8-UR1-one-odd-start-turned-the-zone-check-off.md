# UR1. One odd start turned off the check for local midnights

**Found** by a tester, a model, before 8.0.0 was released. Loans still got their own month's rows from London's month starts, from Paris's periods that begin in 1900, and from stamps labelled `GMT`.

**Cause.** The check needed every start of a file to be a possible eastern midnight. London's are UTC's own in winter, and 1900 has an offset of nine minutes. `GMT` passed for a zone, and so outranked `zone`.

**Fix.** UTC's midnights and unlikely years say nothing either way, and `GMT` is UTC.

**Cost.** A file of midnights with one evening stamp on a month's last day now needs `zone` too.

**Test.** `dated::local_midnights_that_were_turned_to_utc_are_refused_until_their_zone_is_stated`.
