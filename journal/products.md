# Products

## The problem

A lender sells several kinds of loan, with different risks and margins. It could pass the product as an application field, and its cut-off with each request.
In a trial of that, one model ranked as well as one for each product (.740 and .709, against .743 and .703). But the product became a reason in 95% of notices, the report judged every loan at one cut-off, and every client needed the `cutoff` permission.

## How the product reaches the heads

| option | verdict |
|---|---|
| One number, as a field is. | It puts the products in an order that they do not have. |
| An input of 1 or 0 for each. | The anchored layer and the drift sample score "the median loan" with all zeros, which no loan would then be near. |
| **The same, less the product's share.** | Chosen. Zeros are the book's mix. |

Only the last was built. Among a loan's terms the product is one more number after the fields, so training, the assessment and the checker carry it with no code of their own.
With true odds four times apart and 5,000 labels, both top layers put the two products within 0.4 of ln 4, which a test holds them to.

The heads store their products by name. So a product is retired by a `refresh`, and added by a refit. Heads that had to match the charter's list, as they must its fields, would have cost a training, and so some of each member's consent, for every launch.

A labelled loan of no listed product counts as one other product, with a warning. Halting would make a lender edit its history whenever it retires one. A table with no listed product at all does halt.

## What else uses the cut-off

- **The swap set and the challenger** try a logged request at its own cut-off. The log must repeat the one that applied, so it also has `is_products_cutoff`. Without that, a candidate with a new cut-off would be tried at the old one wherever the charter has a range.
- **The alerts** excuse a crowd's leap for a customer who is safer than average, if that is enough for approval. The lowest cut-off would not do, since a product that defaults often can have a high one and still decline an average customer. So the heads keep each product's base rate, and the alerts take the cut-off that is hardest to meet beside its rate. That was reasoned out, and has no test of its own.
- **The gates.** Judging every product by every gate would fail sound nights: with 30 defaults, the noise on the AUC has a scale of .033, and the usual limit is .02. So a product is judged from 400 expected defaults, where noise alone passes that limit once in 6,000 nights. Expected ones are counted, since a threshold on real ones would show a label.

## A wrong guess

We expected a rollback to be refused across a change of products, as a refresh is. It is not: a rollback brings back its whole charter, list and cut-offs included, and the next refresh applies today's.

## What it costs

With products, the layer weighs each row once more, at its own cut-off, and the request, the answer and the log each have the name. Two clusters on one book took turns under `tribunal load --rate 40000 --seconds 10`, on a busy machine:

| a gateway's processor time for a request, µs | | | | | mean |
|---|---|---|---|---|---|
| no products | 18.0 | 18.6 | 22.0 | 20.3 | 19.8 |
| two products | 18.0 | 21.5 | 20.2 | 22.6 | 20.6 |

The 4% between the means is less than the turns differ by, so a cost of that size is neither shown nor ruled out. In the second turn with products 65 of 400,000 answers were late, while the sender itself lagged by 95 ms.
Without products, an answer gains a few tests for `None` and two null columns in the log. That was not timed.
