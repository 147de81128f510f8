# D67. `reproduce.py` gave other risks than the gateways for some kinds of column

Found by an independent tester of the clients.

**How it showed.** With a column of durations, 246 of 300 risks were off, by up to 0.37, and the script said nothing. So were 9 of 300 with a rare category that was padded or was `N/A`. It crashed on a time of day, and on heads with application fields.

**Cause.** The example had not followed the readers. It took a duration's ticks for seconds, did not tidy a rare name, and gave the heads no inputs for fields.

**Fix.** It reads those cells as the members do, and gives each field the input of one that is left out. The guide describes the fields' tensors. With the tester's script, all five kinds of table now agree with the gateways to 2e-7.

**Tests.** An attack then crashed it with the date 9999-12-31, which is mended too. The four tests between the first and the last of `clients/python/tests/test_weights.py` were seen to fail without the fix.

**Cost.** None.
