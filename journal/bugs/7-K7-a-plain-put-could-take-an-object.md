# K7. A plain put could still take an object from Garage

**Trigger.** A node dies in the last step of a put that another put of the same name has overtaken. [The first fix](6-K7-batches-missing-from-a-busy-garage.md) left that open.

**Cause.** New names were put plainly, and so was everything until a reply had shown that the server was Garage.

**Fix.** A process asks first, and sends every large object to Garage as a multipart upload. The bucket's lifecycle removes unfinished ones. No put goes on once its caller has gone. Those that did, for up to a minute, could bring back an object that had been deleted meanwhile.

**Cost.** See [J9](7-J9-garage-acknowledged-puts-to-full-disks.md).

**Test.** `an_object_on_garage_outlasts_a_node_that_dies_in_a_put_that_it_has_overtaken`, which was expected to fail, and `a_put_that_was_given_up_on_garage_does_not_go_on_to_bring_a_deleted_object_back`.
