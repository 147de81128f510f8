# VR5. Local midnights passed beside two daily jobs

**Found** by a tester, a model, in the fix for UZ5, which caused it. Loans got their own month's rows. So they did if the midnights ended in `z` or `-00:00`.

**Cause.** Only four times of day could be piles, and summer time makes two of each job.

**Fix.** Times count as spread over the clock only if more than eight quarters have a like share, and some time could be no zone's midnight. Among five to eight quarters, a pile needs five rows. Both endings are known as UTC.

**Cost.** Stamps at eight times of day or fewer need `zone = "UTC"` if one could begin a month. Midnights can still hide among four jobs or more, if one of those runs before 10:00 UTC.

**Test.** `dated::other_starts_never_hide_local_midnights_and_real_times_need_no_zone`.
