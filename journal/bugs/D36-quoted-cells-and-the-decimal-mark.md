# D36. A quoted 1.250 slipped past the check of the decimal mark

Found by an independent tester of the clients and connectors.

**How it showed.** A table had commas as both its delimiter and its decimal mark. A thousand of its rows were handed in unchanged as plain CSV with every cell quoted, and 778 got another risk, since 1.250 was read as 1250.

**Cause.** [D4](D4-same-row-as-csv.md)'s check for a number with two meanings split the file at commas and kept the quotes, so such a cell was no number to it.

**Fix.** The check reads the file as CSV.

**Test.** `misreadings::an_update_that_two_dialects_would_read_differently_is_refused`, in `data`, has one more case.

**Cost.** None.
