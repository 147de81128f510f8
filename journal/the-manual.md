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
