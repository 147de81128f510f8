# X108. `doctor` said nothing of a store's certificate

**Found by.** A tester, a model, in 7.0.0.

**How it showed.** It passed a store whose certificate expired the next day.

**Cause.** Only the authority's file was read, and never what a server shows.

**Fix.** `doctor` asks each `https` server in `endpoints`, and judges its certificate like any other. It does not see an intermediate's, nor a server that only the environment names.

**Test.** `store::certificates`.

**Cost.** One more call to each server.
