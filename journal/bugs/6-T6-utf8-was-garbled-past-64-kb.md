# T6. An export that had moved to UTF-8 was garbled

**Found by** a tester (a model) of members' files.

**How it showed.** The description said `windows-1252`, and the first accent lay past 64 KB. All 534 answers in Köln changed.

**Cause.** The guard read 64 KB, and only for encodings of single bytes. Bytes that did not decode became U+FFFD.

**Fix.** The bytes are watched as they are read, until one shows that they are no UTF-8. The file is refused at its end, or after 64 bytes beyond ASCII. A cell that did not decode is refused by its row.

**Test.** `meanings::a_file_that_is_not_in_its_stated_encoding_is_refused_wherever_that_shows`, in `data`, was seen to fail without the fix.

**Cost.** One more pass over the bytes up to the first accent, only where an encoding is stated.
