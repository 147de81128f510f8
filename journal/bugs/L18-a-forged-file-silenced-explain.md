# L18. A forged file could silence the warning of `explain` about itself

Read from the code by an independent tester.

**How it showed.** A file without its stream's signature lay in an old day's folder, and its rows named a stream of today. `explain` took such a row among the others, and warned of nothing.

**Cause.** It passed over gaps from before the day of the record that it had chosen, and took that day from the record itself.

**Fix.** `explain` and `notice write` now warn of every `unchained` gap, whatever its day. Deleting a day on purpose never makes one.

**Test.** `decision_log::explain_warns_of_a_forged_file_whatever_day_its_rows_name` was seen to fail without the fix.

**Cost.** An old forged file draws that warning until it is taken away, unless the search has `--day`.

**Attacked.** An independent tester found L20, which is fixed.
