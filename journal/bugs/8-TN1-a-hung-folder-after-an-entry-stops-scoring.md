# TN1. A folder that hung just after an entry stopped all scoring

**Found** by a tester, a model, in 7.0.0. The bank's store, a folder, hung while updates flowed. In 3 of 25 outages, both gateways refused every customer from one lease later until it was back.

**Cause.** An entry was stored and announced, and no gateway had read it. A gateway refused everybody once an entry had waited for 60 s, even if no other had it.

**Fix.** It refuses only if another gateway is answering from that entry. Otherwise the entry counts as if it had not been written: nothing in it is reported as served, and the members' pings make them missing for the customers concerned, or have an erased one refused.

Passing entries through the mirrors' memory, as for a bucket, would have left those over 4 MB, those over the rate, and any that a gateway missed for 5 s.

**Cost.** While no gateway can read an entry, `update` and `erase` wait for the store. They used to return after 60 s, with every gateway refusing.

**Tests.** `serving::stalls::scoring_outlasts_a_folder_that_hangs_between_an_entrys_put_and_the_gateways_read`, and `lagging::a_gateway_that_cannot_read_an_entry_refuses_only_once_another_answers_from_it`.
