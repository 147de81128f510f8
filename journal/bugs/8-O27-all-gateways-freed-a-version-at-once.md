# O27: all gateways freed a version at once

**Found by** a model, in [the run at 250 million customers](../the-number-for-release-7.md) for release 7.

**How it showed.** 17,711 answers were late in the 25 s after a switch, in bursts 2 s apart, while bare pings from all four gateways took 70 to 270 ms.

**Cause.** Each gateway freed 6.5 GB of memory and as much of cached files in one second, and each mirror its roster. A virtual machine that reports free pages to its host has no network while the host takes them.

**Fix.** An old version's memory and files go at 32 MB a second, or as fast as a new version takes their room. The memory is overwritten first. Gateways, mirrors and `load` keep their heaps. [Freeing a version](../freeing-a-version.md) has the options and the measurements.

**Cost.** An old version takes 200 s to go at that size. Those processes' heaps stay at their peak.

**Tests.** Those in `cluster/freeing.rs`, `a_paced_file_stays_whole_for_its_last_reader_and_is_then_cut_down` and `old_copies_go_one_at_a_time_and_not_if_they_are_wanted_again`. The stall itself shows only between machines.
