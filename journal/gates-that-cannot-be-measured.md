# Gates that cannot be measured

## Problem

A gate with no figure was waived, whether there was no served version or only no comparison with it. So the runs that changed most met the fewest gates. A first history with wrong labels took the served AUC from .786 to .500, and a wrongly joined vintage took it from .769 to .629.

## Choice

While a version is served, a gate with no figure fails. `--accept-data-change` for the bank waives those gates for one run, with a warning. It already means that a person expects the bank's data to differ, and no night gives it. Gates that have a figure still count.

| not built | why |
|---|---|
| Have the served weights score the new history | This would measure the fall. But each member would embed the history under two sets of towers and bins, which shows the bank a second view and is a new step in the protocol. |
| Compare each version's AUC on its own customers | Today's rows gave .978 where a history gave .783, and the history's model was the better. Vintages differ too. |
| Waive every comparison on the operator's word | Whoever followed the error's advice would publish the broken history. Drift rejects it in our test. |
| A flag of its own | It would be a second way to say the same thing, in every order and run. |

The price is that an honest first history can fail on drift, as one did at 5.7 after a model that had learned from leaked outcomes. The members must then amend the limit, as for any real change.

A quiet week used to waive `max_changed_actions`. Failing it would stop a quiet bank's nights, though few applicants could be harmed. So fewer than 30 applications count as 30, and there is always a figure.

The first version after an expulsion is still not compared. Every remaining member has signed for that, and the gates could otherwise keep the expelled member's version served.
