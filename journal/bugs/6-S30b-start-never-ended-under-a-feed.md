# S30b. `start` never ended under a steady feed

**Found by** a tester (a model) of [S30's fix](6-S30-a-returned-site-had-no-copy.md).

**How it showed.** A site came back with empty disks, under 200 changed rows and 300 applications a second. `tribunal start --host` failed after 378 s, with "it is not level with its peers".

**Cause.** It waited until the Garage workers that fetch bytes were idle. But every write queues a check for them, and by default there is one, which rests two thirds of the time. Its queue stood at about 2,600 for minutes.

**Fix.** `start` also ends once the server's disk has every block that its peers had when the fetching began, but for those of deleted objects. Later writes cannot put that off. Meanwhile it has eight workers run without rest. The manual has the same steps.

**Test.** `an_empty_server_of_the_store_is_refilled_although_writes_never_pause`, which failed with that message without the fix. The run above now ended in 53 s.

**Cost.** The server is busier while it is refilled, and keeps that pace if `start` fails or is killed.
