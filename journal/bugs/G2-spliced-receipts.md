# G2. A spliced receipt hid an alert

Found by the review of 1.0.0.

**How it showed.** Applicants who were referred for a replay verified as approvals with no alert, once their receipts were given the alerts' proof from an earlier receipt (`spliced_receipt_hides_replay_alert.py`). The forger needed no key.

**Cause.** Members sign embeddings and the bank signs alerts, and nothing tied the two together. `verify` took any alerts up to the receipt's revision beside any embeddings.

**Fix.** Every entry already signed the alerts of each row that it changed. The signed value now also holds their *basis*, a digest of the embeddings that the row has in place of its sealed ones (`bundle/src/entries/basis.rs`).
A receipt cites the alerts of the last entry that changed the row, and `verify` works the basis out again from the receipt's contributions. Sealed alerts pass only beside no changed contribution.
So a receipt that verifies shows the embeddings and the alerts that the customer had together at some revision. As before, it cannot show that this revision was the newest.

**Test.** `spliced_receipts::alerts_fit_only_the_contributions_that_they_were_worked_out_from` joins the contributions of each of four receipts to the alerts of each. Only the four true pairs pass.

**What failed.** The first design required only that the alerts be no older than any contribution, and changed no entry. We dropped it before building it: once a member takes its replay back, the replayed embedding would pass beside the newer alerts, which are clean.

**Attacked.** An independent review verified honest receipts from both gateways after updates, an erasure and a return, new customers, the death of each coordinator, a refresh, a rollback and a restart of the gateways. All passed.
It also started this code on a folder whose entries the old code had written. Answers were as before, an erased customer stayed unknown, and `decisions --check`, `explain` and `reasons` ran without an error. It looked for another splice by reading, and found none.

**Cost.** A format changes. Each row of an entry's alerts has 19 bytes, where it had 3. Entries from before fail their check, so they count as damaged and the changes are collected anew, and older gateways cannot read the new ones. Receipts from before no longer verify if they cite an update.
A coordinator keeps a digest of 16 bytes, in a map, for each row and member that has changed under a version. A receipt that cites an update may read one more entry from the store.
