# L14. `explain` chose the latest decision by the gateways' clocks

Found by an independent tester of L9's fix.

**How it showed.** An application was approved, and five seconds later repeated and referred. If the gateway's clock had been set back in between, or the first gateway's was 30 s fast, `explain` and `notice write` printed the approval.

**Cause.** They took the record with the highest `time`.

**Fix.** Within a stream they go by `sequence`, and between streams by `version`. Two gateways do not hear of each other's answers, so only a clock can order two streams' records of one version.
If those differ in their action, risk or terms, the commands say that the choice rests on the clocks.

**Test.** `a_clock_says_which_decision_is_the_latest_only_if_nothing_else_can_and_is_then_doubted`, in `tribunal`.

**Cost.** That warning also comes when the clocks are right.
