# C20. Python erased a frame's column names

**Found by** a tester (a model) of the clients, as a lead.

**How it showed.** `erase(frame)` succeeded and erased a customer called `customer_id`, and none of those in the frame.

**Cause.** Going through a frame gives its columns' names, which are strings.

**Fix.** Anything that has columns is refused.

**Test.** `test_a_frames_column_names_are_not_erased_in_place_of_its_customers`.

**Cost.** None.
