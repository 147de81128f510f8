# A44. A withdrawn customer's `replay` went with its version

**Trigger.** An added customer leaps and is withdrawn while a candidate waits, every coordinator dies at the switch, and `keep_versions` is 0.

**Cause.** The alert could be worked out only from the replaced version, which was deleted.

**Fix.** It is a fact in an entry, which stays until every kept checkpoint covers it.

**Cost.** The entries since a candidate was examined are kept for one more run.

**Test.** `so_it_does_if_no_past_version_is_kept_either`, which was expected to fail, and the planted flaw `FactsGoWithTheVersion`.
