# W8. One crash halted the last allowed training

**Found by** a tester (a model) of training.

**How it showed.** Under a limit of 2, the coordinator was killed while the second training sealed. The next term halted with "those are spent".

**Cause.** The run had been counted when its towers were frozen, and its next term was taken for one more training.

**Fix.** Each note names its run, and a run that has been counted may resume.

**Test.** The tests in `allowance.rs` now take every training through a second term.

**Cost.** The notes have two more fields. Older ones are read as before.
