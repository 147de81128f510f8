# A report's rows that are still updates

A report and its gates are made before any member signs, but gateways serve the seals under the updates that the tables lack. Members embed those only once they have signed. Five bugs (TC8, UT4, UT5, UZ1 and UZ2) came from guessing what gateways would then serve.

## Alerts

In one test, 32.6% of the held-out customers have an alert on payroll after a refresh, and none after a clearing.

| the report takes | refresh | clearing | |
|---|---|---|---|
| the served version's alerts | 15.4% | 32.6% | Every version judges its updates anew. |
| the same, but the seals' for a member that is cleared | 15.4% | 0% | |
| the union of the two | | | Not built. It would keep a seal's `replay` that an update takes back, and miss those that neither has (TR11). |
| **what a watch of the candidate's finds** | **32.6%** | **0%** | Chosen. It has no rule of its own. |

Each task that raises a shard's alerts also returns the new checkpoint's rows for the sample. `model/alerts/preview.rs` makes a `Watch` of those, and sends it the later rows. In TR11's world, certified approvals went from 35.5% in the report to 27.7%, where gateways give 28.8% of the whole book.

The excerpt must have all that a watch reads. When a fix for TR11, since taken out, began to read the seals' peaks, reports said 32.6% and gateways 15.4%, until those were copied too.

It can still differ from gateways in three ways. Updates lift its thresholds by the sample's rises, and not the roster's: in a sample of 2,176, one member of five had 1.3% alerted, and 0.6% at the gateways. Excerpts that carry each shard's rises should mend that. It judges with every member caught up, where gateways may meet one member's rows first. And it lacks the updates that arrive after it.

## Withdrawals

| a withdrawal counts | `no_record`, where gateways have 8.9% |
|---|---|
| at the last position of its entry | 23.4% |
| at the first | 0% |
| **at the position that its member signs** | **8.9%** |

`positions` could not carry it, since there a withdrawal is known by having none, and decisions record that.

## What a report cannot know

A third round of holes (VT1 to VT4) had one cause: silence in the entries was read as "no update". The rule is now that each line has a range of positions, which is a single one if it is stated.

| a member's row, if its log runs past its table | the report takes |
|---|---|
| The table contains the whole range. | the table's |
| It contains none of it. | the line's |
| It contains part, or no line could exist: the customer has no place in the served version, or the served table contained more. | the table's, and counts the customer as unseen |

An unseen customer who would be referred for `no_record` just because of such a row is left out. Keeping them failed `min_certified` on sound nights. Leaving out all the unseen would leave nobody after a table has gone back, or after a training on a fully updated book.

Exact figures would need each member to say, as it seals, which rows its log replaces, and to embed them. That is TC8's new call.

## Cost

The watch has only the sample, which is at most 524,288 rows however large the roster. The served version's entries are still read once, but its embeddings no longer are, which were 2.5 GB at full size.

With 600,000 customers, a sample of 262,144, and 36,000 updated rows at each of four members, the coordinator took 14.7 to 14.9 s of processor time for a refresh, and had taken 16.6 to 17.5 s. Its peak memory was 1.04 GB, and had been 1.06 GB. Those are test builds, on a busy machine. It has not been timed at full size.
