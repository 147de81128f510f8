# T30. The number `4711.0` updated customer 47110

**Found by** a tester (a model) of the clients. It is a regression of [T1's fix](6-T1-a-dotted-id-went-to-another-customer.md).

**How it showed.** With `id_form = { remove = "." }`, 300 rows whose IDs were floats changed 230 other customers.

**Cause.** A float was formed as if it were text.

**Fix.** A feed with such a bare number is refused. Dropping the fraction would bring T1 back for a table whose IDs are written `4711.0`. In CSV only the table tells a float from text, so the bins record whether it wrote any ID like that. If not, an update or a grader refuses one. The same goes for `4711,0` if commas are removed.

**Test.** `a_feeds_id_that_is_one_customer_as_a_number_and_another_as_text_is_refused` and `so_is_a_float_in_a_csv_update_if_the_table_writes_no_id_like_it`, in `data`.

**Cost.** Under such a form, a feed's IDs must be strings or integers. Bins from before 6.0.0 do not say, so until the next training an update must write such an ID without its point. If the table does write IDs like `4711.0`, a float in CSV is byte for byte one of them.

A tester (a model) of the fixes then had the JSON number `2.000` update customer 2000, and another had `2.71` update 271 in place of 2710. Any such number with a point is now refused.
