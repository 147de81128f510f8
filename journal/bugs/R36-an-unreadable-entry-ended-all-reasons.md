# R36. One unreadable entry ended all the reasons of a version

An independent tester found this on real processes.

**How it showed.** Under 1.0.0 the bank added one customer. After the upgrade, `export slopes` failed for that version, and said that the store had lost or damaged an entry. Once the version was no longer kept, `notice write` refused all its decisions.
The same followed if the store lost a version's entries, and the version was replaced before any node had missed them.

**Cause.** The entries of 1.0.0 no longer verify. If any entry could not be read, no outline was made or filed.

**Fix.** Such a version now has a *blank* outline, which says only who is in doubt, as the bank's log has it ([R34](R34-a-rebuilt-outline-hid-a-return.md)). It is filed like any other, but replaces none, and gives way to a coordinator's copy of a full one.
With the decision's `--position`, everyone on the roster who is not in doubt is explained, and their notices are written. The changelog now also says to state the tables' positions before the first `train`.

**Tests.** `intake::memory::entries_that_cannot_be_read_end_the_reasons_only_of_the_customers_in_doubt`, seen to fail before. The unit test of `models::reconcile` covers the coordinator's copy.

**Cost.** The customers whom such a version added or erased cannot be explained. Nothing changes for a version that 1.0.0 had already dropped ([D46](D46-a-lost-outline-gave-an-erased-rows-reasons.md)), since the log may have been swept of its erasures.

**Heirs.** A decision now names its rows, so its reasons need no entry. `r62_no_erased_row_is_cited_whatever_the_bank_has_lost_of_a_versions_updates` loses them all, and still writes the notice.
