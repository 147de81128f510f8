# K12. A `replay` ends if the bank's store and every coordinator's disk lose its peak (open)

**Found by** a review (by a model) of the project's own limits, and repeated by a tester (a model) of suspected losses.

**How it shows.** Payroll sends a risky row and then a safe one, which raises `replay`. The bank's store goes back to before both, and the coordinators start on empty disks. The safe row is collected again with no alert, and is certified.

**Cause.** Members send only their latest rows again. The peak was only in the lost entries and in `data_dir/peaks`.

**Left to try.** Keep peaks on the gateways' disks too, or alert on every row that is collected anew while no file of peaks covers the lost revisions. The second refers every honest customer who was updated in that time. It also needs the files to say which revisions they cover, and the entries to say which cursors were lost. Neither has been built.

**Test.** `lost_entries_end_no_alert_even_if_every_coordinator_has_lost_its_disk` is expected to fail.
