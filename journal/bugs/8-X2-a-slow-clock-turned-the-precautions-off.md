# X2. A slow clock turned off the precautions for Garage

**Found** by a tester (a model) in 7.0.0. With the nodes' clocks 20 minutes behind, a batch that was acknowledged while Garage's disks were full was lost.

**Cause.** A node learned its store's make from a read with a signed URL, which Garage holds to 15 minutes, while it gives other calls a day. "Could not tell" was the same value as "may be SeaweedFS", and so got none of Garage's precautions.

**Fix.** The probe is signed in a header, as every other call is. A make that could not be learned is a value of its own, gets both stores' precautions, and is asked for again at the next put.

**Cost.** None where the make is known.

**Tests.** `garage_is_known_though_it_refuses_signed_urls_as_it_does_those_of_a_slow_clock` and `a_store_whose_make_cannot_be_learned_gets_garages_precautions`.
