# K16. The relay cut off live servers on a saturated disk

**Found by** the project's own last attempt to break 5.0.0, in run 5810.

**How it showed.** The relays took all three Garage servers for frozen, 31 times in four minutes, and a `garage` command through one hung.

**Cause.** A server always had 1.5 s to answer a knock. The relay then dropped the knock, so it never learned that it had been wrong.

**Fix.** The knock outlives the verdict. A server that answers it late, but within 10 s, gets twice that time for the next 2 minutes. Answers over 0.75 s count too, so a server that slows down by degrees is not cut off at all.

**Test.** `after_a_false_alarm_a_server_gets_longer_and_is_still_cut_off_once_it_freezes`, on a stand-in. We did not saturate a real Garage again.

**Cost.** A server that freezes within 2 minutes of being slow, or of a short pause, is cut off after up to 20 s, and not 2. One that takes over 10 s for every knock still counts as frozen.
