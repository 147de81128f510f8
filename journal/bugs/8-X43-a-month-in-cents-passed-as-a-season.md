# X43. A month in cents passed as a season

**Found** by a tester, a model, in 7.0.0. It only drew a warning in histories of up to 23 months, and in the first three months of any.

**Cause.** `may_be_honest` excused any change that had no month a year away, or came early.

**Fix.** The test of X42 comes first, and knows no excuse. Smaller changes keep theirs, since an honest sum for the year falls twelvefold each January.

**Test.** As for X42.

**Cost.** As for X42.
