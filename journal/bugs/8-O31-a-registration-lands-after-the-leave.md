# O31. A registration could land after its gateway had left

**Found** by a reader of 7.0.0's code, a model.

**Cause.** A write of the registration that had timed out, or had been repeated at another of etcd's servers, could be applied after the gateway had deleted its key. Updates then waited for a dismissal, or for a lease if no other gateway was serving.

**Fix.** A gateway that leaves first writes a key under its name, and each registration is conditional on that key's revision.

**Cost.** One more write as a gateway stops, and a failed write and a read as it next starts.

**Test.** `races::leaving::a_write_that_was_given_up_and_lands_after_the_leave_fails_and_the_next_process_still_registers` in `gateway`.
