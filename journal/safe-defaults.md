# Defaults that need no warning

**Problem.** A member that followed the samples gave its trainer raw columns, which a bank that cheats reads at an R² of .97. A drafted charter had no gates, learned from rows that already showed the defaults, and let a larger loan lower the risk.
The documents warned of each. These choices were made by argument, on figures from [disclosure](disclosure.md), [grading](grading.md) and [gates](gates.md).

## Consent

| where it is stated | verdict |
|---|---|
| In the charter | The risk is one member's, and it would need every signature to withdraw. Charters that are already signed would stay unsafe. |
| In the trainer's configuration, which refuses to start without it | An upgrade would take the trainers down, and rollbacks with them. |
| **In the trainer's configuration, and a run halts without it** | Scoring and rollbacks go on. The halt and `doctor` give both choices. |

A refresh needs consent too, since the bank chooses what to ask once a table is open. Raw columns gained .005 to .019 of AUC over grades, which is what the default costs.

`up` and `start` write consent into a trial's configurations. We thought of having a node notice that it lies in a trial's folder, but then a stray `cluster.json` would lift the refusal.

## What counts as a training

An honest bank recovers .23 of the average column after one training, and .43 after twelve. The limit of 24 a year is twice what the default schedule needs.

| count | why not |
|---|---|
| runs | A repeat shows nothing new, and a restored ledger can use a number twice. |
| sets of towers | They are known only when the embeddings have been sent, and a cancelled run would be free. |
| inputs: the charter, the table, who is labelled, and the epochs | A member cannot see the labels, so a new draw would pass for a repeat. |
| **inputs before the first step, and towers after the last** | A repeat is let in, and counts if it ends with other towers. |

So a repeat with other labels can pass the limit once for each set of inputs. Two trainers could also both take the last place, but an honest bank trains with one at a time, and the limit never bound any other.

## The draft

A signature covers a charter's text, and a term's default is part of its meaning. So no default changed: `charter draft` writes the safeguards into the text.

- **Gates.** Only three that compare with the served version, which none of 236 honest nights failed. We left out the floors: on partly shared real loans an honest model had an AUC of .625, below the sample's .65. `max_changed_actions` would show members a bit a run about who has applied.
  With 100 held-out defaults, the noise on the AUC rejects one good candidate in twelve, so `--no-gates` exists.
- **A history.** The run halts before any noisy label is drawn. A plain refresh learns nothing, and goes on.
- **Directions.** A draft has `risk_may_fall_with = []`, and wherever that list is present each field must be in it or in `risk_rises_with`. A check in the command alone would have missed drafts that are edited by hand.
  An older charter need state them only when it gains a field, so that nothing new stands in the way of an expulsion.

## The documents' other warnings

| warning | now |
|---|---|
| A link to the console may hold a token. | The console takes none from a link, and the demo prints it apart. Tickets that expire would keep the single click, at the price of a second kind of credential. |
| Reports come from true labels, and `preprocessing.json` from raw values. | New files are readable only by their owner, as the heads and labels already were. |
| The least reasons may be noise. | [They are left out](true-reasons.md). |
| A repeated application is counted twice. | [It counts once](true-records.md). |
| Faked labels can aim a grader at a column. | Unchanged. `fit` prints the exposures. No default limit suits a member with two columns, whose grade it would silence. |
| A rollback brings its own charter back, and a second undoes the first. | Unchanged. Both are promised, and the command says what it did. |
| `--seed` and `rich` disclose more, and `offer` lends on flagged answers. | Each was already off by default. |
| etcd and SeaweedFS must be run with care. | They are not our defaults. |
