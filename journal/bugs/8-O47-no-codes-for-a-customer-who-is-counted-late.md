# O47. A customer who was refused, and counted later, got no reason codes

**Found** by a model that read the code of 7.0.0.

**How it would show.** The bank adds a customer beyond a member's limit on new IDs. The limit is raised, and the member sends a row for them. It still refuses their reason codes under that version.

**Cause.** Codes are released only for those in the version's notes of admitted additions, and an addition is noted only when it is first answered.

**Fix.** A customer in the notes of refused additions gets codes too, once their ID has been counted or there is no limit.

**Test.** `new_ids::tests::a_customer_who_was_refused_is_admitted_once_counted`.

**Cost.** One more listing for each call for codes.

**The rest of O47.** IDs that counted twice are [X102](8-X102-new-ids-count-twice.md) and [TD5](8-TD5-a-refresh-after-a-restore-counts-ids-twice.md). A mistaken first roster still uses up the free one, and no rule can prevent that. The bank learns how many of a roster a member holds as soon as the member has read it. A bank that sweeps and then cancels sends exactly what a mistaken one does, so a second free roster would be a second free sweep.
