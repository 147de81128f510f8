# F50. One token's added applicants watered down another's

**Found by** a tester (a model) of the clients.

**How it showed.** A refresh changed the actions of a broker's 100 applicants, and passed `max_changed_actions`.

**Cause.** [F3's fix](6-F3-new-customers-count-as-unchanged.md) judged all added applicants as one group.

**Fix.** Each token's are judged too, both alone and together with its other applications.

**Test.** `one_tokens_newcomers_hide_no_change_among_anothers`, in `report`.

**Cost.** None.
