# L23. A gateway with no mirror waited up to 4 s before it dialled one again

**How it showed.** An independent tester paused both of the bank's embedders for 2.4 s, six times. After the sixth return, gateways went on refusing for 3.7 s, where one second is promised.

**Cause.** The pause before a failed mirror is dialled again doubles up to 4 s. It applied even while the gateway had no mirror, and so could answer nothing.

**Fix.** For a mirror that was dropped for its silence, the pause ends after 200 ms, or as soon after that as the gateway has no other. The tester's six returns then took at most 0.15 s.
A mirror that reports a fault of its own, such as a full disk, still waits the whole pause, since it can fail again at once.

**Test.** `a_mirror_that_fell_silent_is_dialled_again_as_soon_as_there_is_no_other`, in the gateway's `mirroring.rs`.

**Cost.** While every mirror keeps stalling, a gateway begins new streams more often.
