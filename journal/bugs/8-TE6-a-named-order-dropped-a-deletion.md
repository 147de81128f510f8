# TE6. A named order dropped Debezium's deletion

**Found** by a tester, a model, before 8.0.0 was released. With `feed.order = "updated_at"`, a customer who was updated and then deleted was still served.

**Cause.** The deleted row had zeros for all but its key, and 0 ranked as the oldest time.

**Fix.** A deletion's zero in a named column is no order. The tool's own then decides, and without one a deletion on a later line is refused.

**Cost.** None measured.

**Test.** `feed_order::a_deletions_zero_in_the_named_column_does_not_make_it_the_oldest`.
