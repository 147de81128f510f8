# X26. SQL Server's positions, as pandas saves them, were sorted by their length

**Found** by a tester, a model, in 7.0.0. About half of the customers got the older row.

**Cause.** Any text was sorted by its length and then its bytes, as if it were a whole number.

**Fix.** `source/stamp.rs` reads a cell as a counter, a time, bytes or a rounded float. Two cells are compared only if they have one form, and otherwise the submission is refused by both rows and the column.

**Cost.** Such a file, or one in base64, must be exported again if it repeats a customer.

**Test.** `feed_order::an_order_that_cannot_be_read_refuses_only_a_repeated_customer`.
