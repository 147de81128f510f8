# X73. Notes of added customers were put one after another

**Found by** a tester, a model, in 7.0.0.

**Trigger.** The bank added 500,000 customers. A member whose puts took 60 ms was missing for them for a minute.

**Cause.** `Notebook::note` awaited each put of 512 keys before it began the next.

**Fix.** Up to 32 go side by side, which is one full reply to the coordinator. Those that were put count even if another fails, so a retry takes no more of the notes that a version may have. The copying of notes between a disk and a restored store had the same loop, and the same fix.

**Cost.** None. The calls and the objects are the same.

**Test.** `intake::stalls::the_notes_of_many_added_customers_are_put_side_by_side`.
