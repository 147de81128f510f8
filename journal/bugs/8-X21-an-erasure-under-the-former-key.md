# X21. An erasure under the bank's former key was ignored, though two members had it

**Found** by a tester, a model, in 7.0.0. The members had restored later backups after the first version under the new key. `status` counted nothing.

**Cause.** Members were asked only while the served version was under the former key. The count came only with an exchange, and such records do not start one.

**Fix.** Members are asked for as long as the bank has a former key, and each reply gives the count. A record counts if two members have it, also after the bank has left it unnamed. `repair former-erasures` works under any version. Its names count only while that version is served, or whoever stole the key could erase a customer who had returned. No later run waits.

**Cost.** Once the bank has replaced its key, one call to each member and one small read every 3 s.

**Test.** `serving::register::under_later_versions_the_old_key_erases_whom_two_members_have_or_the_bank_names`.
