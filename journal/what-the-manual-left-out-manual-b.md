# What the manual left out: tables, reports and disclosure

These rules hold in 7.0.0. The manual dropped them because a user does nothing with them, or the error says them when they matter.

## Reading tables

- A feature named `default`, or one with no name, is left out with a warning. An unnamed column goes in silence if its first rows are empty, or if it comes first and holds whole numbers, as an index does.
- If `id` names another column and the table also has a `customer_id`, that column is ignored, and every update must have the column that `id` names.
- Under `remove = "."`, an update's ID may have only as many decimals as some ID of the table had at training. If the table wrote `2.710`, then `2.71` and `2.7100` are refused, since a float may have made them.
- Among dates, a number passes for a code if it is under 10,000 and no year, is all nines, or is one of up to eight that the table had at training. A duration must keep its Parquet type.
- Training takes a number for a code if several rows have it and a gap of half the other values' range parts it from them. A tenth will do for a number such as 999 or 97.
- Between commas, a column in which every cell has three decimals is read with a point, unless the model was trained on large numbers that had fewer decimals or were all far larger. In an update, `1.250` may stand beside `950` if the model's numbers are small or have more than two decimals.

## What a run reads of a history

- A snapshot's dates and IDs are checked once, and remembered by a digest of its bytes. The first check takes 8 bytes a row of the trainer's disk for snapshots, and 24 for periods.
- A file is not hashed again while it keeps its ETag on S3, or its inode and time of change on ext4, XFS, Btrfs, ZFS, tmpfs, overlayfs or NFS.
- A refresh reads no row if the history's bytes and the loans that count are those of the served version. The member's store keeps the joined rows of its newest version for that.
- A snapshot with under half the rows of the one before draws a warning.

## Broken data

- The exceptions of the four tests are in the comments of `crates/data/src/checks/`. Months are compared on 2,048 customers, and [the measurements](joining-dated-histories.md#broken-months) show what that misses.
- A column that is volatile in either of a member's two TOML files is so in both. The history takes today's `max_loss` unless it states its own. A grader heeds both settings from either table.
- A dated history is also tested as one table, so dropping over `max_loss` of its rows at once needs accepting.

## Loans, products and fields

- A month with under a tenth of the usual loans does not move the latest date, so a mistyped year does no harm.
- If the loan that was chosen with a customer's noisy label is no longer listed, the towers do without that customer until the next draw. A run warns once that is so of most customers.
- If a candidate gives every compared loan the same risk as the served version, `max_auc_drop` adds no noise.
- The product is never a reason: `base_risk` is that of a typical customer who asks for the same product. `max_changed_actions` counts a product's applications as at least 30.
- Under `max_changed_actions`, a token that has never sent a new field counts as referred. Once it has sent the field, its applications without it are tried at the median.

## Reports

- At most 262,144 held-out customers are assessed. With a history, each is given the alerts of their row today, and one who has left the bank is given another customer's.
- Without `--nulls`, `monitor` decides each null by the log, as [Vintages](vintages.md) explains. Without `--as-of`, it passes over a few default dates that lie long after all the others, with a warning.
- In a CSV file of groups, a group called `NA` counts as `(unstated)`.

## Explanations

- Under the anchored layer, the bank's driver is 0 where the others' adjustments would reverse its sign. A figure of `reasons` includes `weight`, and is at most `max_fall` plus `max_rise`.
- If a member's file has changed since the version was made, `reasons` gives a value as a range.
- In a notice, a member's first code weighs as much as its driver, its second half as much, and so on. `notice write --day` asks in rounds, the strongest member first, so that it asks no member whom the finished notice would not name.
- A member whose whole model may be noise is not listed in `lacks`. With 20,000 labelled customers at ε = 3, no notice was vague and 98% of first codes were true.
- A decision from before the first update that the store lost still gets a receipt. A request for a receipt gets 502 if reading the bank's store takes 5 s.

## Disclosure

- Under the anchored layer, one seal leaked a half to two thirds as much as under the panels. Taiwan's grades leaked no more after 30 trainings than after 12.
- If only the labels or other members' tables have changed, a member can tell a training from an exact repeat only at its end. A training beyond the limit then halts there, and counts.
- When a withdrawal of consent ends, the rows that were withheld are sent. Ending it through another trainer takes about 40 s.
- The embedders take the limit on new IDs from the trainer that last started or read a table. [A limit on new IDs](new-ids.md) has the rest.
- `export labels` needs two members' trainers before the first training, and all of them afterwards.
- A grader remembers the `id`, `id_form`, `ignore` and `csv` of the table that it was fitted to, and reads a plain file by those.
- For each set of towers, `tribunal disclosure` guesses from a customer's first embedding, their last, and the mean of all.
