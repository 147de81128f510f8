# X70. Unchanged rows raised anomalies

A tester, a model, found it in 7.0.0.

**Trigger.** Every member sent its sealed table again as an update, and some honest customers got an `anomaly`.

**Cause.** The watch ranked them without the run's bands, and measured its boundary on another sample.

**Fix.** The run's verdict on an unchanged view stands. The checkpoint keeps the run's seeds, so the watch has the same boundary. Skipping that test for an equal view would have let a crafted embedding through.

**Cost.** A version of over 65,536 customers that 7.0.0 sealed has no seeds, and keeps the other sample.

**Test.** `alerts::edges::sending_every_sealed_row_again_changes_no_alert`.
