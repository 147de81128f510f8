# Who owns the writer's role

## The problem

In 7.0.0 each request chose the writer in its own retries. Five bugs came of that: X75 to X79. Each earlier fix had added a timer or a flag to `forwarding.rs`, and nothing could remember that a takeover had not helped.

## The design

`commit::writer::role` is a pure machine, and `intake/role.rs` the one task that drives it. A call says that it waits, tells of a writer that failed it, and follows the route. Claims and intents are unchanged, so none of this bears on what the log holds.

| an embedder bids if | and first |
|---|---|
| there is no writer, or it is silent or has resigned | leaves a new one its turn, and waits 3 s if it is itself loading |
| a call has waited 5 s at the writer | times a put of its own, which must be ten times as quick, and probes again |
| the writer has failed a forwarded call | lets 0, 5, 15 and then 35 s pass since it last did so |
| the coordinator asks it, and the writer offers the role | |
| it has a repair | leaves a new writer its turn |

Before any bid it checks its store, its TOML file, its journal and its stay.

## The options

| option | outcome |
|---|---|
| Only double the patience, and time no put | Each embedder then takes over up to three times before it learns. It is kept as the second defence, for a store that fools the put. |
| Have the forwarder time its own calls | It cannot know that the writer is parsing 200 MB, and it sees nothing if all calls go straight to the writer. |
| Give each step before a commit a time limit | It covers only the steps that somebody thought of, and refuses a folder that is merely slow. |
| Allow a body time by its length | A compressed one grows a hundredfold. The stall's clock instead stops while a parser is at work, and for a large commit. |
| Always move the role to the embedder that is asked | One that no gateway reaches would keep taking it back. It does so only if it had no trouble. |
| Hand erasures, notes and put-backs to the writer | Not built. The log still takes over for them by itself. Such a writer has made no check, so it is given only 1 s until it has taken a call. |

## What the schedules found

`commit/tests/role` drives the machine at two or three embedders, on a store whose waits rise with its load.

- The first measure of a stall carried the waits of callers that had hung up. On a slow store they all hang up, so a writer that was committing looked ever more stalled, and was deposed. A commit now counts as progress, whoever still waits for it.
- Each embedder at first counted its own long turns. With three, those never coincided, so the claim's round now decides.

## What it does not do

- A writer that hangs in the commit of a large submission keeps the role for 1 s more for each 100,000 rows and each 8 MB.
- After trouble that no takeover helped, a writer that hangs may keep the role for up to 40 s. That is forgotten after 15 s of calm.
- Of three embedders that all cannot reach each other, one whose commit needs a long turn may wait minutes for it.
