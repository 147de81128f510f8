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
| 80% through other members' columns | 0 | .7777 → .7966 | .7923 → .8167 | 77% | 75% |

## Without fields, nothing changes

With the same seed, the programs from before and after this change gave the same synthetic files, the same model digest, and the same 200 explained answers, under `scores` and under `rich`.
The decision log gains an `application` column, which is null.
