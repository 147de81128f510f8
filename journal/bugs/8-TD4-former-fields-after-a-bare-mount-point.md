# TD4. A gateway that starts on a bare mount point rejects former fields

A tester, a model, found it while checking the fix for X104.

**Trigger.** A gateway restarted while the bank's store was an empty mount point. After the store was back, every call with an earlier charter's field still got 400, until the next restart.

**Cause.** `gateway/former_fields.rs` took an absent charter for one that had been read, and read only once.

**Fix.** It uses each charter as it finds it, and goes on looking for the others.

**Cost.** One read every 10 s for each earlier charter that was never filed.

**Test.** `former_fields_are_found_once_the_store_is_back`.
