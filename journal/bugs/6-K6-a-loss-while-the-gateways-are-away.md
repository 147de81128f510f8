# K6. An update that no gateway had heard of was lost in silence

**Found by** our own fault runs ([U141](U141-a-restarted-gateway-forgot-unserved-updates.md)). A tester (a model) of suspected losses showed that the window was the gateways' whole outage.

**How it showed.** Payroll acknowledged an update while every gateway and coordinator was down. It then lost its journals, and its store was put back. Nothing reported a loss, and the replaced row was certified.

**Cause.** Outside the member, only gateways record how far an unserved log has come, and an acknowledgement did not wait for that.

**Fix.** It [waits until one has it on its disk](../acknowledging-after-the-bank.md), and the caller otherwise gets 503.

**Test.** `an_update_is_acknowledged_only_once_its_loss_would_be_reported`.

**Cost.** Nothing is acknowledged without a gateway. Each acknowledgement waits for a round trip to one, and for a write there, which begin 30 ms apart. Embedders serve one more call, `Record`.
