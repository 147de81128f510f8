# U73. A second late journal still drops erasures

Found by an independent tester of the fix of [U58](U58-a-late-journal-blanked-the-banks-history.md). The build before that fix has it too. **It is open, and no fix has been tried.**

**How it showed.** One journal had a customer's return. Another had an update of that customer, and the erasure and return of 20 others. The log was put back while both were away, and a repair by table and a training followed.
When both had come back, a rollback scored all 20 on the members' rows from before their erasure, and certified 11 to 13 of them.

**Cause.** The first journal's copy of the return stands at the head, but is older than the second journal's update. So all of the second journal's entries are appended again, which keeps each customer only in their newest entry, and drops the erasures.

**The fix to try.** Do not let a copy displace an entry, and copy the newer row past it. Or keep the last erasure before each return when entries are appended again.

**Test.** `u73_a_second_late_journal_drops_erasures`, in `known_issues`, is expected to fail.
