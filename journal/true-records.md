# Notices, counts and status that are true

These were chosen by argument. `tests/processes/true_records.rs` and `monitor.rs` hold them to it.

## A member with no record

**Problem.** Having no record can count against an applicant, and the notice then gave "Information from telecom". The log has each member's values, but not whether a record lay behind them.

| how the bank could know | verdict |
|---|---|
| The bitmap that members seal | It goes with its version, after three nights, and notices are written for weeks. |
| A new column in the log | Exact. But under the panels a gateway does not have the bits, so it would change the signed bundle and receipts. |
| Only the member's release | A notice must be true without one. |
| **Compare the logged values with those of a row of nulls, and take the release's word if they are equal** | A few bytes a version, and nothing on the path of an answer. |

Other values prove a record. Equal ones do not prove its absence, since values are coarsely rounded, so without a release the notice says "The record at telecom, or the lack of one".
We first meant to take the blank values from some stranger on the roster. A member that knows the whole roster has none, and can still lack a customer who is added later, so each member sends them when it seals.

## Repeated applications

**Problem.** One application that was sent 50 times counted 50 times in `review fairness` and `monitor`. The gates counted it once, but by the first answer that they read.

A table of every application would not fit in memory for a long log, and reading the log once for each range of keys takes time that grows with its square. So answers are dealt by hash into 128 parts, which move to temporary files as they grow.
A refusal does not replace a prediction, as in `explain`: otherwise a retry during an outage would drop a decided applicant from the review.

## `status`

**Problem.** It said "Serving" while two members were away, since it asked only the ledger.

The heartbeats' counts of refusals say nothing without traffic. A trial application would need a token, and would be logged. So each gateway takes an application's first steps once a second, and puts the result in its heartbeat.
A heartbeat may predate the version that `train` has just published, so `status` believes bad news only from one that is written while it watches. That costs up to 2 s, and only when no gateway answers.
