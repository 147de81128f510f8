# nginx gave a token one share for each spelling of `Bearer` (C30)

**Found by** a tester (a model) of the clients, by reading.

**How it showed.** A token that had used up its rate was let through again as `bEARER`, so it had 64 shares.

**Cause.** nginx kept its limits by the raw header, and a gateway reads the scheme in any case.

**Fix.** The limits go by what follows the scheme. Headers with no such scheme share one.

**Test.** `a_token_has_one_share_however_bearer_is_spelt`.

**Cost.** One regular expression for each request.
