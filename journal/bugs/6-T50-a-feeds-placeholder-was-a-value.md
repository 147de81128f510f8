# T50. Debezium's placeholder was taken for a value

**Found by** a tester (a model) of members' files.

**How it showed.** An update with `__debezium_unavailable_value` replaced the customer's category with an unknown one.

**Cause.** A column of categories takes any text.

**Fix.** A submission is refused if a column that the model reads has the placeholder, just as if it lacked that column.

**Test.** `a_feeds_placeholder_for_an_unchanged_value_is_no_value`, in `data`. It was seen to fail without the fix.

**Cost.** Such a feed must send whole rows. Only the default placeholder is known, and only as text. Tables, and updates that are already stored are read as before.

A tester (a model) of the fixes found that it was also refused in free text of which the model tells no value apart. It passes there now, and counts as an unseen value if later bins come to use that column.
