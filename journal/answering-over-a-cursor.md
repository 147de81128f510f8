# How an embedder answers over a cursor

An embedder used to replay its log in order, and `changes.rs` decided on the way what an erasure had ended. It had 800 lines, with a case each for
renewals, sweeps, stragglers, repairs and tables. Now a reply only finds *whom* the new batches touch, and asks `updates::rule` for each one's value.
This page has the choices that the rule leaves open.

## What to send while the log has a gap

The model says: erasures, and no rows. Its planted flaw `answer_in_gap` shows why, since a value that is computed without a lost row can go back to an older one.

| option | |
|---|---|
| No rows at all | Simplest. But 4.0.0 went on serving new updates to a version that had the lost ones, and four of its tests rely on that. `update` would hang until an operator came, and after 60 s the member would be missing for every customer who had changed. |
| Everything | The model's flaw. |
| **Only what no lost row could change** | Chosen. |

A value is certain if the customer's last row lies above the gap and has no other copy, or if a member's table states a position beyond the gap and speaks for them.
A reply stops at the first submission with a customer who is neither. The bank's erasures need no certainty, since a place records its life: it ends when the register's life differs.

The first draft re-sent every customer in a put-back note, as the model does. That embeds a week's journal again for nothing, and a journal that has only part of a loss then blocks the log,
since its rows lie below the gap. A put-back changes a winner only between two copies of one submission, so the note now touches only customers who have such a pair.

## The whole register, and only the cursor's rows

A value is computed over the rows inside the signed cursor, but with every erasure that the embedder has. With only the cursor's erasures, a version that replays the log would add a customer,
tell every member their ID, and erase them again. The price is that an erasure can be served before updates that were acknowledged earlier, which harms nobody.

A member whose life for a customer differs from their place's cannot tell which side is behind, because a life is a digest. Waiting would block every later addition if the difference lasted,
as it does for an erasure that the bank has lost together with its key. So the member sends "withheld", and the erasure's arrival touches the customer again.

## A withdrawal at the bank

By the rule, no record at the bank means an unknown customer. If that ended a sealed place, a later row would give the customer a new place under the same life, and every member's value for it would be
its sealed row, whose cells no embedder has. So a sealed customer keeps their place, and the bank sends a change that names no row.
At first gateways scored that as nulls, and could certify it. They now call the customer unknown.

## Room for new customers

4.0.0 let a submission name the last position that it might follow, so the numbered log made two embedders take turns. Nothing does now, and two bodies of 2.1 million new customers each would both fit.

| option | |
|---|---|
| Give each embedder a fixed share | Nobody knows how many there are, and one alone could no longer take the documented 3,145,728. |
| A claim in the store for every addition | Two more calls to the store for each. |
| **A claim only above 65,536 additions in flight** | Chosen. A reply also stops adding at 15/16 of the room, so twelve embedders' unclaimed additions fit, and erasures always do. |

## Counting rows that match nobody

Only the embedder that the coordinator asks knows whom the bank has added. Copying that list through the member's store would be one more copy of a fact.
Counting against the sealed roster alone would warn of every row for a new customer. So the others answer null, and the command asks each once.
