# T1. An update with a dotted ID went to another customer

**Found by** a tester (a model) of members' files.

**How it showed.** With `id_form = { remove = "." }`, 300 updates for IDs such as `4711.0` changed none of their customers, and 70 others.

**Cause.** `IdForm::apply` dropped `.0` before it removed characters, against the stated order.

**Fix.** It removes first.

**Test.** `meanings::a_form_removes_characters_before_it_drops_a_fraction`, in `data`, was seen to fail without the fix.

**Cost.** A table that removes `.` or `,` and also has `integers` or `digits` now gives such IDs other keys, which are the documented ones.
