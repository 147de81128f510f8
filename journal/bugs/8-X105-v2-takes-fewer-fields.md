# X105. `/v2` took fewer fields than `/v1`

**Found by.** A tester, a model, in 7.0.0.

**How it showed.** Ten fields, of two charters, got 400.

**Cause.** The bound on tensors was one charter's worth.

**Fix.** It is now 64, and a decision logs up to 16 fields in place of 8.

**Test.** The test of X104.

**Cost.** None that was measured.
