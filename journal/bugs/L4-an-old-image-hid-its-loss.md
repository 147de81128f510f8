# L4. An old image of a gateway's disk hid its loss as `recovered`

Found by the review of 1.0.0.

**How it showed.** In `old_disk_image_hides_lost_decisions.py`, 300 of 400 answers were lost and `--check` exited 0, although the ledger had been told the true count.

**Cause.** Any closing record was believed unless the store held more than it counted.

**Fix.** A closing record that counts fewer decisions than the ledger was told is ignored, and so is a recovered one while its stream is still open. The mirrors need the same rule,
because one that loses its gateway closes its copy early. The ledger lags by up to a second, and the mirrors' copies cover that, though only all of them together ([L25](L25-a-lagging-mirror-closed-a-stream-short.md)).

**Test.** `a_recovered_closing_record_yields_to_what_the_ledger_was_told` in `decisions`.

**Attacked.** An independent review read the rule, and saw its test fail without it. It depends on the ledger's count, which a silent store could hold back, as [L3](L3-the-check-passed-with-a-dead-disk.md) tells.

**Cost.** None.
