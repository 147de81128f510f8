# X17. On S3, an old folder hid the new export of the same name

**Found** by a tester (a model) in 7.0.0. An export moved from Spark's folder of parts to one object of the same name. Every run read the old parts, and none of 300 changed rows was served.

**Cause.** The object was looked for only if the listing below its name was empty.

**Fix.** Both are always asked for, and a name that is both is refused. So is a part that is both, further down. An empty object is a folder's marker, and does not count. A key that may read only one of the two still reads that one.

**Cost.** Two more small calls each time that a table in a folder is opened.

**Test.** `a_table_or_a_part_whose_name_is_both_an_object_and_a_folder_is_refused`. `the_marker_of_a_folder_is_no_part_of_a_table` is the sound case. Its pretend server used to give an object for every name, and now gives only those that it has.
