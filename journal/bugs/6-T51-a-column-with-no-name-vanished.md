# T51. A column with no name vanished in silence

**Found by** a tester (a model) of members' files.

**How it showed.** It had values, the model never got them, and `doctor` did not list it.

**Cause.** Every such column was taken for pandas' index.

**Fix.** A run, `doctor` and `grade fit` name it by its place, as the manual promises for any column that the model cannot use. An empty column, and a first one of whole numbers, are still passed over. It cannot be read, since updates and later tables find columns by name. Refusing it would halt tables that 5.0.0 took, for a note in a margin.

**Test.** `a_column_with_values_and_no_name_is_named_by_its_place_unless_it_is_an_index`, in `data`. It was seen to fail without the fix.

**Cost.** The start of a table with such a column is read once more. One that is empty in the first 16,384 rows of the first file is missed.
