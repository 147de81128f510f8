# K6. An update that no gateway has heard of is lost in silence (open)

**Found by** our own fault runs ([U141](U141-a-restarted-gateway-forgot-unserved-updates.md)). A tester (a model) of suspected losses showed that the window is the gateways' whole outage.

**How it shows.** Payroll acknowledges an update while every gateway and coordinator is down. It then loses its journals, and its store is put back. Nothing reports a loss, and the replaced row is certified.

**Cause.** Outside the member, only gateways record how far an unserved log has come, and an acknowledgement does not wait for that.

**What cannot work.** Noticing it afterwards. Every surviving byte is the same as if no update had been sent and only the embedders' disks had been replaced, which must mend itself. An embedder that doubted its log for an empty journal would ask for a repair there too.

**Left to try.** Acknowledge a batch only once a ping shows that a gateway has its name on disk, and give 503 otherwise. A member could then take no update while the bank is away or cut off, and each acknowledgement would wait for a ping and a write of `heard.json`. Stays, the hour of isolation and their tests all assume that a cut-off embedder acknowledges. It has not been built.

**Test.** `the_loss_of_an_update_that_was_taken_while_the_bank_was_away_is_reported` is expected to fail.
