# V11. A candidate was served under another model's number

**How it showed.** Found by the review of 1.0.0. A gateway was frozen with candidate 2 loaded. Every store was restored, and another model became version 2. The gateway woke and served its own.
The case is `gateway_serves_another_model_under_a_reused_number.py`.

**The cause.** A gateway knew what it had loaded by number alone, and so did a coordinator's replica of the overlay. The floor does not help, since the candidate was never served.

**The fix.** Both also compare the manifest. A gateway drops whatever no longer matches before it takes up the lease, and loads the version anew.

**The test** is `a_gateway_that_slept_through_a_restore_does_not_serve_its_candidate_under_anothers_number`, in `serving/floors.rs`. It covers the gateway. The replica's part was found by reading, and has no test.

**Attacked.** An independent review read the fix, found nothing, and ran the case again. It tried no variant.

**Attacked again.** A later review ran two variants on real processes, in which embedders slept through the restore as well. In one the standby coordinator slept too, and then took the lead. In the other the sleepers woke before the new model was trained.
Both gateways gave the same 300 risks, and served a later update rightly.

**Cost.** None.
