# H6. A loss of power at a new segment left a stream `unclosed`

**Found by** a tester (a model) of the serving core.

**How it showed.** All three copies lost power while their folders were being synced. Nothing was lost or torn, and `--check` failed from then on.

**Cause.** The old segment's mark that the stream goes on was synced beside the new segment's name, and not after it. A copy that kept the mark and lost the name seemed to lack a segment, and so could not say where the stream ended.

**Fix.** The name is synced first. To put the mark off until the next batch would be quicker, but a copy could then have answered from a new segment that nothing points to.

**Test.** `a_stream_is_closed_although_every_copy_has_lost_its_next_segments_name` waited in vain without the fix.

**Cost.** The answers that meet a new segment, every two seconds, wait for three syncs in turn where they waited for two. A stream that was left `unclosed` this way stays so.
