# F30. The swap set used a cut-off that the candidate's charter forbids

**Found by** a tester (a model) of a lender's work, by reading.

**How it showed.** An amendment narrowed `policy.cutoff_range`, so that no applicant could be decided as before. `max_changed_actions` measured no change.

**Cause.** Both versions were tried at the logged cut-off.

**Fix.** A version that does not allow it is tried at its charter's own, as in `monitor --challenger`.

**Test.** `applications_whose_cutoff_a_candidate_forbids_count_as_changed`, seen to fail without the fix.

**Cost.** The gate may reject such an amendment, as it may one of `cutoff`.
