# TC2. An event that changed a customer's ID was taken

**Found** by a tester, a model, in 7.0.0, at a member with a `customer_id` of its own beside the table's ID. The former ID went on being scored.

**Cause.** The images were compared by the first key with either name. DMS's old image was not looked at.

**Fix.** The new row decides which key is the ID, and every other image in the event is compared by that key. It costs nothing.

**Test.** `feed_events::a_change_of_id_is_judged_by_the_tables_own_column_of_ids`.
