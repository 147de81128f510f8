# Standard interfaces

## Problem

Lenders' tools speak OpenAPI and the Open Inference Protocol. Adding them must not slow `/v1/score`, nor open a way round
the gateway's bounds. All timings below are from a development build on a very busy shared machine.

## The document is generated from the types

At first `openapi.json` was a file of about 600 lines, written by hand and kept true by the tests. Every new field, status or limit
then had to be written twice. Now schemars derives each schema from the type that serde reads or writes, the lists of statuses
and reasons and the limits come from the gateway's own constants, and `edge/openapi.rs` lists the operations. When it
replaced the file, all 13 operations had the same status codes as before.

We chose schemars over utoipa without building both. utoipa's strength is to collect paths from annotated handlers, but
`/v1/score` bypasses the router, and the handlers take raw requests so that they can check a token before reading the body.
Two things are still said twice. A request's fields are read as loose JSON, so that errors can name their field, and an attribute
beside each gives its real type. The list of operations is also separate from the router. The tests hold both to the gateway.

JSON Schema counts a string's characters, and a customer's ID is limited in bytes. A schema that listed only the lengths that always
fit made schemathesis object, rightly, when the gateway accepted a longer ID. So the schema admits 128 characters, its
description gives the real limit, and a hook leaves the IDs in between to a test of their own.

Schemathesis (over 800 cases) never guesses a customer on the roster, and cannot overload a gateway or silence a member. So other
tests provoke 200, 403, 413, 429 and 503, and hold those replies to the same document. Nothing provokes the 500s, or the 429 of a batch
call that finds the buffers full. On `/infer` it must accept 400 for a valid-looking body: no schema can tie data to a shape.

## gRPC is framed by hand

tonic's generated service reads and writes bodies itself, outside our patience for slow senders and our budget for buffers. A unary
call is five bytes, a message and a trailer, so prost and thirty lines do it through the same `read` as `/v1`, on the same port.
Of 5,000 randomly damaged messages, none got anything but an answer, `INVALID_ARGUMENT` or `NOT_FOUND`.

| median, from Python | `/v1/score/batch`, `requests` | `/v2`, `tritonclient.http` | `tritonclient.grpc` |
|---|---|---|---|
| 1 customer | 3.0 ms | 2.1 ms | 2.3 ms |
| 10,000 | 210 ms | 95 ms | 102 ms |

A named version is checked before scoring, and again on the answers, since a roll-out may come between. Through five
roll-outs, eight threads got 13,210 answers from the version that they named, 40 errors, and none from another.

## The Python client

urllib3's blocking pools give the bound that [failover](failover.md) asks for. Calls are not hedged, so a paused gateway
costs those in flight one timeout, and then one probe every 5 s. Eight threads for 8 s, with one of two gateways struck after 1 s:

| | calls | failed | over 150 ms | slowest |
|---|---|---|---|---|
| no fault | 7,265 | 0 | 0 | 46 ms |
| killed | 7,418 | 0 | 0 | 42 ms |
| paused | 7,211 | 0 | 9 | 518 ms |

Our certificates had no authority key identifier. rustls does not mind, but Python 3.13's strict checks require one.

## Weights are exported as they are stored

Folding the preprocessing into tensors would have made a second format. The stored files can instead be checked against the
signed manifest, at the price of 30 lines of NumPy to read the JSON.

With 3, 5 and 8 members, and up to 2,000 columns with dates, booleans and absent customers, the median difference from
served risks was under 1e-8. One customer in 30,000 was off by more than 1e-5, by 7e-4, as we expect when an embedding's value
lands on the next byte. That was before the towers' first layer went to integers. Since then, in the test's 6,000
customers and over all their panels, the median is 4e-8, four are off by more than 1e-5, and the worst by 8e-4.
