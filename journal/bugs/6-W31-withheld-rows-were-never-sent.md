# W31. Rows that were withheld stayed so after the consent returned

**Found by** the developer (a model) of [W10](6-W10-embedders-ignored-a-withdrawn-consent.md)'s fix.

**How it showed.** The member stayed missing, until the next version, for customers whom the bank had added while its consent was withdrawn.

**Cause.** The bank's cursor had passed them, and a reply holds only what lies beyond the cursor.

**Fix.** Before a reply that withholds rows leaves, its customers are listed in the member's store, under `consent/withheld`. Once the consent is back, any embedder writes them to the log as a note and deletes the list (`embedder/consent.rs`). It is the note for batches that have turned up, with no batches, so the log's format is the same.

**Test.** The end of `no_raw_row_is_taken_or_embedded_while_the_consent_is_withdrawn`.

**Cost.** One put for each such reply, and one listing every 3 s at a member that has ever withdrawn and consented again. If the store loses a list, its rows wait for the next version.
