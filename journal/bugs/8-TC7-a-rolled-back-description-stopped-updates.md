# TC7. After a mistaken TOML file was rolled back, every update and erasure was refused

**Found** by a tester (a model) in 7.0.0. The operator rolled back, and put the former file in place. The intake gave 503, and advised the mistaken file.

**Cause.** A description counted as out of date once any later run had been signed, whichever version was served.

**Fix.** The description by which the served version was read is never out of date.

**Cost.** None.

**Test.** `the_description_of_a_version_that_a_rollback_serves_again_is_not_out_of_date`.
