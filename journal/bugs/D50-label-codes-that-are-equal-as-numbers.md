# D50. The label codes `01` and `1` matched each other

Read from the code by an independent tester.

**How it showed.** With `bad = ["01"]` and `good = ["1"]`, every customer was labelled bad. With more codes in each list, the run would have trained on wrong labels without a word.

**Cause.** Codes were also compared as numbers, since pandas writes 2 as `2.0` in a column that has a null.

**Fix.** Only such an empty fraction is passed over. Any other spelling is another code, and is refused unless it is listed. A description that has two spellings of one code in different lists is refused too.

**Test.** `descriptions::label_codes_that_are_equal_only_as_numbers_are_told_apart`, in `data`, was seen to fail without the fix.

**Cost.** A description that lists `1` for a column that says `01` must now list `"01"`.
