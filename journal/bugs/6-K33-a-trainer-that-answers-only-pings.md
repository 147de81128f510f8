# K33. A trainer that answered only pings kept its seat

**Found by** the project itself, which listed it as needing an operator.

**How it showed.** The run paused under that member's name until the stage's deadline, six hours by default, and then halted. Its standby was never tried.

**Cause.** Only silence, an error or a hung disk ended a seat. The coordinator cannot tell a stuck trainer from a slow one, and a fixed limit would never let a slow one finish.

**Fix.** A trainer loses its seat once the run has been paused for its answer for 2 minutes, if its pings tell of no headway and another of its member's trainers answers. The time doubles with each such change in a run. So trainers that are only slow lose less than twice the time that they need. A new leader begins again at 2 minutes.

**Tests.** The two in `training/mute_trainers.rs`, for the start of a term and for a step.

**Cost.** A member whose trainers show no headway for over 2 minutes, and take over four times as long as the others, now costs terms.

**Not changed.** K33 also lists an object with a name and no bytes, which looks like an outage, and a thief's batches after a new key.

**The thief's batches must have an operator.** A batch that a thief made up, and a true one that a restore lost, each leave only a name in a cursor under the old key. Once a submission has named that gap in the log, the two histories have the same bytes. Ending the gap with the key would thus give up acknowledged updates with nobody's word. One `repair lost-updates` gives that word, and no answer is wrong meanwhile.
