# R15. A restored site that could not yet reach the members forgot an erasure for good

**How it showed.** Found by an independent tester of the fix of [U5](U5-a-restore-of-the-banks-site-forgot-erasures.md). The bank's whole site was put back, and was up for some seconds before its line to the members.
A new row took the erasure's position, the customer was certified, and no loss was reported. Meanwhile `status` and refusals named an older version.

**Cause.** A gateway stopped waiting for the members 5 s after any reply, and the bank's own restored embedders gave one.

**Fix.** It has not heard the members until two have replied, however long that takes. Until it has, a refusal for too few members names no version.

**Tests.** The story `the_members_have_had_their_say_once_every_embedder_has_replied_or_has_had_time_to`, and `a_site_that_has_reached_no_other_member_names_no_version_and_takes_no_position`, in `serving/floors.rs`.

**Cost.** After the bank's gateways and embedders have all restarted, the bank takes no updates until one other member is reached. Since [R19](R19-the-first-reply-opened-the-intake.md), that takes all members but one.
