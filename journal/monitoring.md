# Monitoring reads the decision log, and asks nothing

`evaluate` measured a version by scoring old customers through a gateway. Every answer is logged, so its back-test landed in the decision log, and `fairness` counted it as applications.
It also said nothing of the people who really applied. `monitor` replaces it, and only reads. The last commit with `evaluate` is `f7eeaa1`.

## What counts as an application

`score`, `explain` and `load` had the same fault as `evaluate`. We weighed these by argument, and built only the last.

| way | why not, or why |
|---|---|
| Leave such requests out of the log | Any client could then get an answer that is on no record. |
| Count only requests with an `application_id` | The field is optional, so a lender that sends none would get empty figures. |
| A header that marks a request as a test | A loan system could hide its decisions from the figures for fair lending, one request at a time. |
| **Go by the token's name** | The log already has it, and the bank decides who holds which token. Our commands use the one named `operator`. |

## Baselines

Drift needs each version's held-out risks, but only the last 100 reports are kept, and outcomes take a year. So the version's tenths are copied to a file of a few hundred bytes that is never deleted.
A month has about thirty versions. Each applicant is placed among the tenths of the version that answered, so that a new model does not read as a new population.

## Memory

The outcomes are held in memory, and the log is streamed past them. Counting each retried application once would take memory for every `application_id`, so the actions count answers, and only the outcomes are
counted once. With 9,000 outcomes, a log of 270,000 decisions took 196 MB and one of three million took 638 MB. We had expected no growth. It comes from the size of the log's files, eight of which are decoded at once,
and the writer ends a file at about 260,000 decisions.
