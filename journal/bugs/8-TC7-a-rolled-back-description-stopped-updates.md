# TC7. After a mistaken TOML file was rolled back, every update and erasure was refused

**Found** by a tester (a model) in 7.0.0. The operator rolled back, and put the former file in place. The intake gave 503, and advised the mistaken file.

**Cause.** A description counted as out of date once any later run had been signed, whichever version was served.

**Fix.** The description by which the served version was read is never out of date.

**Cost.** None.

**Test.** `the_description_of_a_version_that_a_rollback_serves_again_is_not_out_of_date`.

**A wrong step.** At first any served version excused its own shape. An embedder that had yet to hear of a switch then read rows by the old description, and `intake::unmounted::an_embedder_reads_no_update_by_a_description_that_a_later_run_has_replaced` failed in one of three runs of the suite. Only a version after the one that replaced the shape now counts: `described::only_a_rollback_serves_a_replaced_shape_again`.
