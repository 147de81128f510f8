# A44. A withdrawn customer's `replay` ended if every coordinator died at a switch

**Found by** a developer (a model), on real processes, from a lead that [E4](6-E4-withdrawal-by-the-bank-ends-a-replay.md) left.

**How it showed.** Ten added customers leapt while a candidate waited, and the bank withdrew them. Both coordinators were killed around the switch. In one of eight tries, all ten returned with no alert.

**Cause.** Such alerts were passed on just after the switch, from the old version in a coordinator's memory. One that started later never loaded that version.

**Fix.** The file of what a version is owed is written even if it is empty. A coordinator that lacks it reads the version before from the store, and writes no entry meanwhile. Under `keep_versions = 0` there is none to read.

**Test.** `intake::absences::so_it_does_if_no_coordinator_lives_through_the_switch`.

**Cost.** A coordinator that missed a switch, or has a new disk, reads one more version once. If it leads, updates wait for that.
