# TR10. A table that lagged its updates hid that a member agreed

A developer, a model, found it while tracing two alerts that `former_release` expected with no reason given. 7.0.0 has it too.

**How it showed.** In the fixtures, the retailer's view of `early-updated` fell from 464 to −76. Payroll's had fallen by 480 and the insurer's by 629, so the alert had ended as borne out. A refresh raised it again, though no row had changed.

**Cause.** The insurer's table never contains its updates. A run cannot tell which of the two will be served, and took the riskier view.

**Fix.** If the others' updates would bear a leap out, the run leaves its verdict to the watch, as it does for a member's own updated rows. The sealed alert is shown until that member has caught up, and the watch then raises it only if the served rows call for it.

**Tests.** `alerts::old_rows::updates_that_their_tables_lack_bear_out_a_sealed_leap_for_as_long_as_they_are_served`. `former_release` expects that alert no more.

**The other alert** is on `middle-returned-twice`, in 4.0.0's fixture alone. That release kept peaks through an erasure: its last history has 253 for the bank, where those of 5.0.0 to 7.0.0 have the new life's view, about −210. Its history does not say which peaks are older than an erasure, so they are kept. A rollback's old rows bear nothing out, which raises the bank's `replay`, and payroll's follows from its own such peak.
