# VQ8. True hourly stamps are refused for want of a zone (open)

**Found** by a tester, a model. The fix for VR5 caused it. Stamps in UTC that fall on the hour, most often at noon or every three hours, are refused. 7.0.0 takes them.

**Cause.** What is usual is the ninth commonest time of day, so any peak looks like a pile of local midnights.

**Why it is open.** With the fifth commonest, local midnights passed beside two jobs (VR5). We kept the refusal, which `zone = "UTC"` ends, and have tried no third way.

**Test.** `dated::true_stamps_of_a_job_that_runs_every_three_hours_need_no_zone` is expected to fail.
