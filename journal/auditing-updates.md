# Auditing updates from outside

## The problem

[The audit](../audit/README.md) knows each right answer from a twin cluster that is given the same orders afterwards. That fails for updates. Which updates share a revision, and which version first has them,
depends on timing, and no twin can repeat that.

## The options

| option | why or why not |
|---|---|
| Replay every update on the twin, and ask after each | A half-hour record has about 10,000 submissions and over a hundred versions, and members' updates can meet in any order. |
| Recompute answers from the exported weights | NumPy agrees only to about 1e-7, and now and then rounds an embedding to another byte. It would also repeat the model's code. |
| Let updates copy known rows | Chosen. With three stock rows at the bank, and three or none at each other member, 768 customers in the files hold every combination. The twin needs no update. |

Each update moves a customer to another stock row, so the combination that an answer equals shows which updates it had. Alerts depend on the rows before, so they are only checked to be the same in all answers
that name the same version and revision. The files say `contains_updates = 0`, since otherwise the twin would need to know which updates each night's files had taken in.

## What it found

**A new version could start without a new customer's acknowledged row.** If a member sent a second row for that customer while the version was catching up, the version began with nulls in place of either row,
and the member was not named as missing. It showed twice in the first 30 s of recording, with no fault, and one of those answers was certified. It usually healed in half a second, but lasted over 27 s when the coordinators
were killed just after the switch. `45459df` fixed it.

**After a member's store was put back, a refresh was served without the lost rows**, for 8 s, with certified answers among them. `ab97d0f` and `a9cf447` fixed it.

**Once the repair is accepted, a version that was waiting for it can be served just before the repaired rows.** Six restores on `a9cf447`, each followed by a refresh, gave 42 such answers. Each spell lasted about 0.6 s,
and some answers were certified from rows older than the backup. `ba93869` changed that.

**Some refused rows of inference replies were not in the decision log.** Since `fb7832f`, an unknown customer is refused with no version while the bank is missing, and such refusals are not logged.
But an inference reply names one version for all its rows. `audit/local.sh 1` on `8375981` failed on 297 such rows in 18 s, and on nothing else. Such a call is now refused whole.
On `2d7792a` the same script then failed on one reply of 3,161,490: an added customer who was referred without the members' rows, as in [rounds 6 and 7](audit-rounds.md#rounds-6-and-7). The other 36 checks held.

The documents also said that a member which has yet to answer for a new customer is missing. It is not while the customer has `no_record`, and they now say so. Those answers are referred.

## Wrong guesses

- The broken night was pure noise at every member. Grades of noise would halt the run before the gates, so the retailer kept its sound ones, and those alone gave an AUC of .69 against a gate of .70.
  The other members' columns are now upside down, which gives .20.
- The script first ended its faults 20 s after an expulsion, and then expected full answers within 30 s. The next version waits out a lease, so answers were degraded for 68 s, as the runbook says. The last faults now follow that version.
- The check gave members 60 s to answer for a new customer, counted from when the bank's row was durable. One addition waited 78 s for a coordinator, and an answer 30 ms after it was served broke that limit.
  Members cannot answer before they are told, so they now also have 2 s from then. That counts from the bank's acknowledgement, or from the first answer that scored the customer if that came sooner.
- At first the check excused whatever a restored store had taken since its backup, as the documents then did. Now that such a loss is noticed and repaired, it excuses nothing.
