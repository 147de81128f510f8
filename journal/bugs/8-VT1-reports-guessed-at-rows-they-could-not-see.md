# VT1 to VT4. Reports guessed at rows that they could not see

**Found** by a tester, a model, in the fixes for UZ1 and UZ2. Each report said that `unseen_updates` was 0.

| | the flow | report | gateways |
|---|---|---|---|
| VT1 | Members' rows wait for customers who then come by the bank's table. `min_certified` rejected every refresh. | 12.8% `no_record` | 0% |
| VT2 | Members withdraw added customers whom only their tables had. UZ1's fix caused this. | 0% `no_record` | 12.8% |
| VT3 | The bank withdraws customers by update. | 1,861 customers | 1,545 |
| VT4 | An earlier table is put back. | mean risk .099 | .115 |

**Cause.** Where the served version's entries said nothing, or gave no position, the report took that for "no update". It also took the bank's withdrawal for any member's.

**Fix.** [One rule](../reports-of-updated-rows.md#what-a-report-cannot-know) says which rows are known. VT2 and VT3 are now exact. VT1's customers are counted as unseen, and left out of the figures. In VT4 everyone is unseen.

**What is left.** The figures for unseen customers, which is [TC8](8-TC8-reports-leave-out-updates.md).

**Cost.** New customers whom too few members really know are also left out for that one night, if those members' logs run past their tables. `min_certified` is then kinder by at most `unseen_updates`.

**Test.** `figures::a_report_agrees_with_gateways_on_every_customer_that_it_does_not_call_unseen` has all four flows.
