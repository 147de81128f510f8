# T54. A sound file in GBK was refused

**Found by** a tester (a model) of the fixes. It is a regression of [T6's fix](6-T6-utf8-was-garbled-past-64-kb.md).

**How it showed.** A table or an update whose only letter beyond ASCII was 女 was said to be UTF-8.

**Cause.** Its two bytes are Ů in UTF-8.

**Fix.** An export that has moved to UTF-8 has the letters that it had before. So a letter of two bytes is no sign of that if the stated encoding cannot write it. Encodings of single bytes are judged as before.

**Test.** `a_file_has_not_moved_to_utf8_if_that_would_give_only_letters_which_its_encoding_lacks`, in `data`. It was seen to fail without the fix. T6's test of an ambiguous update now uses é, which is 茅.

**Cost.** A file that is UTF-8, and has only such letters, is read in its stated encoding. GB18030 can write every letter, so there the doubt and the refusal stay.
