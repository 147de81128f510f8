# T30. The JSON number `4711.0` updated customer 47110 (open for CSV)

**Found by** a tester (a model) of the clients. It is a regression of [T1's fix](6-T1-a-dotted-id-went-to-another-customer.md).

**How it showed.** With `id_form = { remove = "." }`, 300 rows whose IDs were floats changed 230 other customers.

**Cause.** A bare number was formed as if it were text.

**Fix.** Such a feed is refused. Dropping the fraction would bring T1 back for a table whose IDs are written `4711.0`.

**Test.** `a_feeds_id_that_is_one_customer_as_a_number_and_another_as_text_is_refused`, in `data`.

**Cost.** Under such a form, a feed's IDs must be strings or integers.

**Open.** In CSV, only the way that the table writes its IDs tells a float from text, and the bins do not record that. `so_is_a_float_in_a_csv_update_if_the_table_writes_no_id_like_it` is expected to fail.
