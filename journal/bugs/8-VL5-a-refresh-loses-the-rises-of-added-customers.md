# VL5. A refresh loses a threshold that added customers' rises have lifted (open)

A tester, a model, found it. It is what is left of [TR11](8-TR11-a-refresh-loses-a-lifted-threshold.md), and 7.0.0 has it too. It hides no lie.

**Trigger.** The bank adds 400 customers by update. Payroll sends a row for each and then a riskier one, which lifts its threshold. It then sends 100 moderate falls for others. They have 5 replays before a refresh, and 100 after it.

**Cause.** The next version recovers each rise as the updated peak less the sealed one. An added customer has no sealed peak, and the checkpoint does not keep their first view.

**Options.** None has been built.

| option | why not |
|---|---|
| Count no rise of an added customer | The refresh would change nothing, but only because all 100 would be referred from the start. |
| Measure from the empty row's view | A first row would count as a rise, so the next version would pass falls that this one would not. |
| Store the first view, or the lifted threshold | It looks sound, and is the one to try. It changes the checkpoint's format. |

**Test.** Expected to fail: `alerts::lagging_tables::a_refresh_raises_nothing_on_updates_that_the_rises_of_added_customers_have_passed`.

TR11's fix has since been taken out, so a refresh loses every customer's rises.
