# X28. Avro's wrapped cells became unknown categories

**Found** by a tester, a model, in 7.0.0, with `{"string": "temporary"}`.

**Cause.** An object's JSON text was kept as the cell.

**Fix.** Avro's wrappers are removed from cells, rows and an envelope's fields. Any other object or array is refused as an ID, and in a column that the model reads.

**Cost.** A category that is itself JSON must be sent as a string.

**Test.** `feed_events::avros_wrapped_cells_are_unwrapped_and_other_nested_ones_refused`.
