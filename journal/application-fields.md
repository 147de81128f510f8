# Application fields

## The problem

Tribunal scored a customer, and a lender decides on a loan. A request that gave the amount and term got a 400. Keeping them as ordinary columns of the bank's does not help,
because the seal then holds the terms of the customer's *last* loan, and the new loan's never reach the model. [The document](../docs/application-fields.md) says how they work now.

## Where they enter

| option | what it would take | outcome |
|---|---|---|
| The bank's towers, run for each request | The bank's table and towers on every gateway, and an embedding that nobody sealed. Four panels would never hear of the amount, and would dissent whenever it mattered. | Not built. |
| The heads, from the first step of training | Every gradient sent to a member would depend on the bank's values. With `scores` the training head is a plain sum, so the towers could learn no product with a field anyway. | Not built. |
| The heads, at the refit alone | Nothing that members send or receive changes. | Chosen, and measured below. |

A head reads a field as its rank among the refit's loans. Amounts are skewed and terms take a few values, and a rank suits both with no setting. It needs only comparisons and
one division, so every processor gives the same bits. A rank stops rising at the largest loan, though, so any larger one would have been certified on that loan's risk. Such a request now draws an alert.

## What they recover

`python bench/application_fields.py target/release/tribunal /tmp/fields [--interactions 0.8] [--seed S]` trains real clusters on `synth` 400,000 × 200 with label privacy off. The terms
hold a fifth of the signal. Each figure is the AUC on 100,000 customers whose labels no model saw, without the two columns and then with them.

| how the terms act | seed | Tribunal | pooled LightGBM | share of LightGBM's gain | target |
|---|---|---|---|---|---|
| directly | 0 | .7746 → .8067 | .7884 → .8192 | 104% | 90% |
| | 1 | .7707 → .8020 | .7852 → .8150 | 105% | |
| | 2 | .7715 → .8055 | .7863 → .8192 | 103% | |
| 80% through other members' columns | 0 | .7777 → .7966 | .7923 → .8167 | 77% | 75% |
| | 1 | .7747 → .7926 | .7905 → .8162 | 70% | |
| | 2 | .7748 → .7939 | .7883 → .8141 | 74% | |
| the same, with `rich` | 0 | .7781 → .7979 | .7923 → .8167 | 81% | |

**The first target is met, and the second is missed on two seeds of three, with a mean of 74%.** A share above 100% does not mean that Tribunal ranks better than LightGBM, which stays ahead
by .013. The share of answers that are certified rose by about three points in every case.

We guessed that the refit was too short to find the products. Six passes over the rows in place of three added only .0001 to .0003 on the three seeds, which is about one point of the share, and
certified a point less on one of them, so we kept three. The likelier limit is what the towers send. They are trained without the amount, and each reduces its columns to one risk score, so
a head cannot tell the part of a score that a large loan magnifies from the part that it does not. `rich` sends more, and recovered four points more on the one seed that we tried.

## What they cost a gateway

Two clusters served the same world, with two fields and with none, and `wrk` drove each in turn over 256 connections, eight times for 3 s. The build was the development one and the machine was very busy,
so these figures are rough. A request with fields took a median of 21.4 µs of the gateway's processor time, and one without took 20.3. Within a pair, the difference ran from 4% to 14%, with a median of 6.5%.

By `perf`, the heads and the ranks account for about 1.2 points of that. They allocate nothing, and a field is one more input that all the lanes share. The rest goes to reading the longer request, which
does allocate, to repeating the terms in the answer, and to the log. Reading the fields without building a JSON map first is the obvious saving, and has not been tried.

## Without fields, nothing changes

With the same seed, the programs from before and after this change gave the same synthetic files, the same model digest, and the same 200 explained answers, under `scores` and under `rich`.
The decision log gains an `application` column, which is null.

`bench/application_fields.py` has since been deleted. Commit `4dc70e5` has it.
