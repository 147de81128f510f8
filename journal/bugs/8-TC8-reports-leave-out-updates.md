# TC8. A report left out rows that were still updates (open for the risks after a training)

**Found by.** A tester, a model, in this round.

**How it showed.** It had half of the customers referred for `no_record`, and gateways referred none.

**Cause.** The assessment sampled the seals alone, without the updates that the tables did not contain.

**Fix.** While the members seal, the coordinator follows its sample through the served version's entries (`runs/later_rows.rs`). A later row replaces the sealed one, and [the candidate's own watch](../reports-of-updated-rows.md) judges it. The figures, `min_auc` and `min_certified` are for those rows. Two versions are still compared on their seals, or new towers would differ from old ones by the updates alone.

**What is left.** A member embeds updates only under towers that it has signed. So after a training an updated record keeps the table's risk, and the alerts that stand. The report gives that share as `unseen_updates`, and the next refresh has them in full. Withdrawals count in full at once. The same share has the updates [of which no entry tells](8-VT1-reports-guessed-at-rows-they-could-not-see.md). Customers whom the bank has added since its table are in no sample.

**What to try.** Members would have to embed their later rows under the candidate. Asking for the sample's rows would tell a member whom the gates measure. Asking for all would embed every changed row once more before the signing, and needs a new call, with its quota and its count of disclosure. Neither was built. `figures::a_trainings_report_has_the_risks_of_updated_rows` is expected to fail.

**Cost.** A run reads the served version's entries once more, if any table lacks some. That was not timed at full size.

**Test.** `figures::every_figure_follows_from_the_answers_with_products_tokens_updates_and_overridden_declines`, and `a_report_refers_as_many_for_no_record_as_gateways_do`.
