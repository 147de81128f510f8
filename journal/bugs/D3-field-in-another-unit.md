# D3. An application field in another unit turned certified declines into certified approvals

Found by the review of 1.0.0.

**How it showed.** The bank exported `amount` ten times too large for one night. The refit passed five gates, since the held-out rows had the same unit, and 93 of 429 certified declines became certified approvals
(`application_field_in_another_unit_is_published.py`).

**Cause.** The fields are left out of the table that the bank's trainer profiles, and the coordinator read them with no comparison. Every refit fits new quantiles to them, but requests keep their unit.

**Fix.** The counts that the coordinator files beside each version now hold a `FieldProfile` for each field: how many labelled customers have a value, and 256 quantiles. A run halts if over a third of the values are lost,
or if over a third must have crossed some one value, unless the bank's change is accepted. Over a tenth draws a warning. The values other than zero are also compared by themselves, since a change of unit leaves zeros alone.

A `train` halts as a refit does. A plain `refresh` keeps the heads, so it does not halt, and it hands on the served profile. Otherwise it would make the wrong unit the one that the next refit is held to.

**What remains.** The first version to have a field has nothing to be compared with. A unit that changes only for new loans draws a warning once a tenth of the values have moved since the last training, and halts at a third. A slower change is not noticed, as in any other column.
No rule can notice it and pass honest data, since a book whose new loans really are larger gives the very same files. It is among the README's limits.

**Tests.** `broken_data::an_application_field_in_another_unit_stops_every_run_that_would_fit_heads_to_it`, and the test in `data/src/loan_terms.rs`.

**Attacked.** An independent review found by reading that every refit became the next one's baseline, so a unit that changed for a quarter of the loans each night never halted a run. A refit now hands on the served profile too,
unless the bank's change is accepted, so a warning repeats until the next training. `broken_data::a_unit_that_changes_for_more_loans_each_night_stops_a_refit` shows it. Rollbacks, exports of labels and old files of counts were only read, and held.

**Cost.** A run sorts each field once. The file of counts has a new field, with a default, so the first run after an upgrade compares no fields.
