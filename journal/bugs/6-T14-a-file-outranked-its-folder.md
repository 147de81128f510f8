# T14. A column in a file outranked its folder

**Found by** a tester (a model) of members' files.

**How it showed.** Files under `status=lapsed` also stored an older `status`. Arrow reads the folder's, and 200 of 200 answers differed from that.

**Cause.** The two were never compared.

**Fix.** A cell that differs from its folder's name, as text and as a number, is refused. A Hudi table is now refused too, as Delta and Iceberg are.

**Test.** `meanings::a_file_may_repeat_its_folders_column_but_not_contradict_it`, in `data`, was seen to fail without the fix.

**Cost.** Such a column is read row by row.
