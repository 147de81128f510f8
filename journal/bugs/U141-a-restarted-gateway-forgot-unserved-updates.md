# U141. A gateway that restarted forgot the updates that had yet to be served

**How it showed.** Once, in nine runs on real etcd and S3. Payroll had acknowledged 4 s of updates that were not yet served. Every node was killed, and its bucket and both journals were lost.
After an older backup was restored, `/v1/lost` named only the served part, and 552 answers used older rows with payroll present.

**Cause.** Pings tell the gateways how far each log has come, but only the floor, which has what was served, reached their disks.

**Wrong guess.** We first took it for the limit that a fault which destroys every copy is reported only if a survivor could have noticed. But the gateways had heard, and their disks had survived.

**Fix.** A gateway writes those cursors to `heard.json` twice a second while they change, and shows them to the embedders after a restart.

**What an independent check found.** At first a file from another charter was ignored, so an amendment of the cut-off alone hid a loss, and an old row was certified. The cursors are now kept by the member's name, and taken in as a reply's are: only under its present key. A file that could not be written was also never logged.

**What is left.** The last half second, if every gateway dies in it. To close that, an acknowledgement would have to wait for the bank, and members take updates while it is away.
