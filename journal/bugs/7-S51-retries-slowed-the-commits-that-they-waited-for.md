# S51. Retries slowed the commits that they waited for

**Trigger.** On Garage and a very busy machine, a client retried every 5 s, and 1,430 submissions had no reply after 240 s.

**Cause.** By reading: each retry of a stored submission put its batch again, in case the first put had been cut short, and all commits waited for that. So slow commits brought retries, and retries made commits slower, by up to 256 puts each.

**Fix.** An embedder does not put a batch again once it has itself acknowledged that. We have counted the puts, and have not repeated the busy run.

**Cost.** None.

**Test.** `each_embedder_puts_a_batch_at_most_once_however_often_it_is_retried`.
