# TD4. A gateway that starts on a bare mount point rejects former fields

A tester, a model, found it while checking the fix for X104. It is open.

**Trigger.** A gateway restarted while the bank's store was an empty mount point. After the store was back, every call with an earlier charter's field still got 400, until the next restart.

**Cause.** `gateway/former_fields.rs` takes an absent charter for one that has been read, and reads only once.

**What to try.** Read again until every charter that the record names has been found.

**Test.** `former_fields_are_found_once_the_store_is_back` is expected to panic.
