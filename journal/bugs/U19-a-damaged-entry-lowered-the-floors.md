# U19. With an old ledger, a damaged newest entry lowered the floors

Found by the review of 1.0.0.

**How it showed.** A review read it in the code.

**Cause.** If the newest entry of updates was damaged, a new leader kept the ledger's floors, and ignored those of every sound entry after the ledger's head. Unless a gateway remembered them, a version could be served without updates that had been served.

**Fix.** `Shelf::past_damage` goes back to the newest entry that the bank has signed, and takes its floors too. A forged entry raises none.

**Test.** `an_old_ledger_and_a_damaged_or_forged_entry_lower_no_floor`, in `bundle`.

**Cost.** A few more reads, after damage only.
