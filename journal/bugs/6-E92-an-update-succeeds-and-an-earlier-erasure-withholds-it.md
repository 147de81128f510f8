# E92. `update` succeeds for a row that an earlier erasure then withholds

**Found by** a tester (a model) of the core. It was open in 6.0.0, and [has since been fixed](7-J6-a-served-row-was-then-withheld.md).

**How it shows.** The coordinators are cut from the bank's embedders. The bank erases a customer and adds them again, and payroll then sends their row. `update` succeeds. Once the link heals, the row is withheld, against P161's word that `update` fails and names them. No answer is wrong: payroll is in `missing`, and `export new-customers` lists the customer.

**Cause.** The erasure fixes how far each member had been served when it is made. The coordinator goes on serving payroll's rows without having read it, and payroll's embedder judges them by a register that lacks it.

**Why it stays.** No fix was built. During the cut, payroll and the coordinator see just what they would if there were no erasure.

| option | why not |
|---|---|
| Call a row served only after a later reply from the bank's embedders | Every member's `update` would wait for as long as those are down. |
| Count a row that was served before the erasure arrived | It may have been sent before the erasure, which would bring an erased row back. |
| Have the gateways tell members that the bank has a backlog | It changes the pings, makes updates wait during the cut, and fails if the gateways are cut off too. |

**Test.** `an_update_fails_if_it_crosses_an_erasure_that_no_coordinator_has_yet_read` is expected to fail.
