# The manual

Each fix had added its exception to a page. `docs/` grew to 45,000 words, and the README to 1,560, much of it figures from three releases. A newcomer could not tell a rule from its corner cases.

| option | outcome |
|---|---|
| Tighten each sentence, and keep every fact | Rejected. Many sentences already made sense only to someone who knew the protocol. |
| A short guide beside the old pages, as a reference | Rejected. Each rule would stand twice, and the two would drift apart. |
| Rewrite each page for one task, and move out what its reader does not act on | Chosen. `docs/` has about 26,000 words, which misses our aim of 25,000, and the README about 1,100. |

Pages kept their names, since errors, alert rules and samples cite them. Only `start.md` went, into the README's table.

## Where things went

| what | is now |
|---|---|
| Thresholds, timers and the rules for rare races | in the modules' comments. Most were there already, so the pages had been second copies. |
| How exported weights are ordered and rounded | at the top of `reproduce.py`, which implements it |
| What a node's disk holds | in `ARCHITECTURE.md` |
| What the audit leaves out | in the audit's own page |
| Figures of earlier builds | in [Figures by release](figures-by-release.md) |

In the manual a *term* is now only a setting of the charter, and the *floor* only what has been served. The anchored layer has *adjustments*, gates have *minimums*, and a loan has *application fields*.
The code and its logs still call an attempt at a run a term.

## How we checked the cut

A script listed every option, field and name in code type that the old pages had and the new ones lacked. The first draft had lost `tribunal check`, `uncounted_answers`, `csv.delimiter` and 19 metrics, and we put them back.
Running the examples on a trial showed that a shortened file of reason codes no longer worked, because every column needs a code. The test that parses each command could not have found that.

## Installing as a new user

We followed the pages outside the checkout, with a release build of `38859476`.

| what | result |
|---|---|
| The README's demo and its steps, in a fresh clone | They work. The build shared a folder with the others, so it was not a cold one. |
| `pip install git+file://…` | It works, in 13 minutes on a busy machine. pip 23.2 refuses the form `tribunal[pandas] @ git+file:///…`, so the page gives the plain one. |
| `release/build` | It made the wheel, the archive and the image. **Its last step, the demo in the image, did not run**, because `crun` does not support that machine's cgroups. So this release's image is untried. |
| The wheel, in a new environment | The script from pandas works, and so does each example in shell or Python on the API's page. |
| The tutorial, from the archive | Every block works, on five bare Debian 12 trees with a network namespace each. A script stood in for `systemctl`, so the units' hardening is untried for this release. `$PRIVATE` was used and never set, and step 10 warned with no word of that. The page now has both. |
| The upgrade of a trial from 4.0.0, with an update and an erasure | 40 answers were the same afterwards, and again after a refresh, a training and a rollback. The decision log had no gap. |

The upgrade's steps misled a trial's owner twice. `tribunal start` waits for the gateways, which wait for the next step, so it failed after two minutes. And `start` gives a trial's trainers consent by itself, so adding the changelog's line made their configuration invalid. The page now says both.

## The manual of 7.0.0

`docs/` had grown to 42,800 words, and the aim was 30,000 that a stranger can follow. Models did all the reading below, and no person did. Three of them each read a third of the pages before any code, marked what they could not follow, and rewrote those pages. [The rules that they dropped](what-the-manual-left-out.md) still hold.

### Updates, recovery, alerts and nights

- A model that had read only the README and the glossary marked about 50 sentences in updates, recovery, alerts, nightly, runbook, change-feeds and quotas, and 8 tasks that it could not carry out. Most were exceptions to a rule that the page had never stated. No page showed an update's output or an alert, and recovery.md had no way from a symptom to a repair.
- Before: "states a higher one than a signed version read the same bytes under". After: "is unchanged but states a higher position, as after a failed export".
- Before: "One that a single member has may be a thief's." After: "An erasure that only one other member has may be a forgery by whoever stole the old key."
- Every repair was carried out on one trial of 20,000 customers: lost updates from files (with positions, without, and at the bank with erasures), from a table (member and bank) and over HTTP; an old store (member and bank); a corrupt ledger; ledger and store both old; a former key; lost and stale labels. The trial changed four steps: `status` shows no lost positions while the served version is lost too; "export afresh" must give new bytes, or the run halts; `restore-ledger` comes before deleting `chain/`; stale labels warn before they halt.
- Untrue or incomplete before: alerts.md did not list the `anomaly` for an application field out of range. No other untrue sentence was found, but only what the trial touched was checked.
- 11,090 words became 8,690, against a budget of 7,450. Some 70 promises rest on these pages, and the runbook is twelve procedures.

### Tables, reports and disclosure

A model that had not seen the code read the eleven pages on tables, reports and disclosure, and marked about 40 sentences. Most were exceptions with no example, or leaned on a pronoun from the sentence before. These pages went from 12,605 words to about 9,000, against an aim of 8,700. `tables.md` was written anew.
- Before: "So if the table wrote `2.710`, and no ID with two or four decimals, `2.71` and `2.7100` are refused too, as they are if it wrote `2710`." After: "Export IDs as text or integers. An ID that a float may have altered, such as `9100000000000002.0`, is refused."
- Before: "Less leaves a liar less to sell." After: "how far one member's good news may lower an offer's risk".
- The remedies for a halt stood in four places, and are now one list. The rules for a null `default` were a table that the reader could not follow, and are now one option and its default.
- Running the examples showed two things that the old page did not say. A column of dates such as `01/02/2026` with no clear cell is not refused: it is read as categories, with a warning. So is `"12,5"` between commas.

### Limits, stores and serving

- A model that had not seen the code read the nine pages first. It could not follow about 45 sentences, 25 of them in `limits.md`, and met about 30 undefined words. The glossary lacked *certified*, *flagged*, *gate* and *lease*.
- `limits.md` listed about 100 limits with few remedies, and a race that needs four faults stood beside "a stale export discards updates". It now goes by question, with what to do.
- Before: "A `contains_updates` that is too high is believed, unless a version was signed with the same bytes under a lower one and they lack a row that the log has had since." After: "**Can my own export undo an update?** Yes. A run believes a table's `contains_updates`, so a stale export that states too high a position discards the updates that it lacks."
- Before: "After a crash that takes word from all its copies but one, so start their nodes on any disks that have survived." After: "A gateway crashed, and nobody can say where its stream ended. Start that gateway and the mirrors on any surviving disks."
- Unclear or inconsistent: the page named four things in `log_dir` and said to move "those three" (the code checks `decisions`, `outbox` and `sent`). The table of stores gave SeaweedFS's stalls as up to 30 s, and the same page gave 40 s for a failed etcd server. No limit turned out to describe a removed mechanism.
- The rewrite made one error, which a trial caught: it said that a grader refuses a table with a live and a deleted row for one customer. The grader writes both, and the run then halts.
- The nine pages went from 15,744 to 11,913 words, against an aim of 10,900. About 250 of the words saved are SeaweedFS's start script, which moved to `deploy/`.

### Checking the rewrite

- A second model, which had written none of it, read the 27 rewritten pages beside the ones that they replaced, and beside a list of the 176 promises that the documents of 6.0.0 make. No promise had vanished whole.
- The worst loss was of conditions. `limits.md` had said that an erasure or a version can be absent after a double restore only if "the other disks that knew are lost". The rewrite dropped that clause and two like it, which widened the exceptions to three promises.
- Two writers had each made a true sentence shorter, and the results contradicted each other: `loans.md` said to give a running loan a 0, and `recovery.md` to leave it null. It needs a 0 only once it has matured.
- Four more sentences had become untrue: a slow bank's answers are degraded and not refused; Garage stalls for 5 s only with its relay; a switch outlasts the ledger only through the two embedders chosen for it; and a stated position must cover every earlier update.
- About 25 steps and warnings that a user acts on went back. Real repeats came to only about 200 words, so the manual grew to 33,500 words. The aim of 30,000 is missed.

### A last reader

- Another model read the 28 pages as a bank's engineer would, before it saw any code. It marked 234 places: 182 sentences that it could not follow at once, 42 words used without explanation, 9 disagreements or second names, and 1 task that it could not carry out. `limits.md` had the most.
- Most marks were of three kinds: a pronoun or clause with its noun left out, a common word in a private sense (*free*, *named*, *go back*, *does without*), and several facts folded into one list.
- One disagreement mattered. `policies.md` said never to act on `offer`, and `interfaces.md` said to lend `offer.limit`. The first now says when to use the limit.
- Example: "A member that floods a node takes nothing from the others, and is named" became "takes no capacity from the others, and is reported by name".
- It found only four details that nobody would act on and no promise needs. The plainer sentences are longer, so the manual grew from 33,500 words to 35,000, and the aim of 30,000 is missed.

With the pages on installing and performance, the manual ended at about 35,700 words.

### Comments

A model that had not seen the code read about 4,500 comments beside it, and rewrote 1,518 in 373 files. They grew by 200 lines. Of the 171 that began with "The same" or "Likewise", two ordinary sentences are left. It did not reach the older comments in modules that 7.0.0 hardly changed, those in tests, or the lab.
