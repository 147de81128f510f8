# UK12. `missing` blanked a feed's order

**Found** as a lead by a tester, a model, before 8.0.0 was released. Under `missing = [0, 9999]`, a change with the number 9999 had no order. So a sound submission was refused, or a later line with 9998 counted.

**Cause.** Columns of order were read as features are.

**Fix.** A number that is listed for all columns is no code there. Dates, words and codes that name the column still are.

**Test.** `feed_order::a_number_that_means_no_value_in_every_feature_still_gives_an_order`.
