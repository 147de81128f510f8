# T6. An export that had moved to UTF-8 was garbled

**Found by** a tester (a model) of members' files.

**How it showed.** The description said `windows-1252`, and the first accent lay past 64 KB. All 534 answers in Köln changed.

**Cause.** The guard read 64 KB, and only for encodings of single bytes. Bytes that did not decode became U+FFFD.

**Fix.** The bytes are watched as they are read, until one shows that they are no UTF-8. The file is refused at its end, or after 64 bytes beyond ASCII. A cell that did not decode is refused by its row.

**Test.** `meanings::a_file_that_is_not_in_its_stated_encoding_is_refused_wherever_that_shows`, in `data`, was seen to fail without the fix.

**Cost.** One more pass over the bytes up to the first accent, only where an encoding is stated.

**What a tester (a model) of the fix found.** A sound GBK table was refused if its first rows all had 女, whose two bytes are valid UTF-8. For such encodings only the whole file now decides. An update with only such letters was misread, in 5.0.0 too, and is now refused as ambiguous. The test is `a_table_that_only_begins_like_utf8_is_read_and_an_update_that_could_be_either_is_refused`.
