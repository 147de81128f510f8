# TC8. A report leaves out rows that are still updates

**Found by.** A tester, a model, in this round.

**How it showed.** It had half of the customers referred for `no_record`, and gateways referred none.

**Cause.** The assessment samples the seals alone, without the updates that the tables do not contain. By reading, the gates judge the same rows.

**Fix.** **Still open.** None has been tried, for lack of time.

**Test.** `open_bugs_in_notices::a_report_refers_as_many_for_no_record_as_gateways_do` is expected to fail.
