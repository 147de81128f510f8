# Metrics, readiness and logs

**The format.** Nodes served OpenMetrics, which `promtool check metrics` does not read. We could have negotiated by `Accept`,
but the classic text format is read by every scraper and we use nothing that it lacks, so there is one format and one code path.

**Latency.** A batch's time was already measured, but it misses the way back to the client's thread and weighs a batch of one like a batch of a thousand.
We considered timing one request in sixteen, and a histogram for each thread. Neither is needed: two clock readings and one shared
histogram cost 90 ns, against [25 to 30 µs](gateway-efficiency.md) for a request. Four threads that did nothing else managed 6 million a second between them.
Both figures are from a loop on a busy shared machine, and not from a gateway.

**Readiness.** A trainer or a coordinator was ready for ever after its first contact, and the embedded ledger from its start.
Now the first two lapse after 10 s without an answer, and the ledger follows its file. A standby is ready, or an upgrade could never go node by node.

**Whose nodes.** The metrics port has no authentication, so no member scrapes another. The bank learns that a member is gone from its gateways' probes,
which also work at night, when no rate of missing answers could show it.

**Logs.** `tracing-subscriber`'s JSON cannot put the node's name on every line without a span around every task, so we write the line ourselves.

**A real Prometheus.** Version 2.42 scraped the bank's nine nodes with the shipped rules, under 200 requests a second, and had no alert pending.
We killed all of the telecom's nodes. `MemberUnreachable{member="telecom"}` fired 38 s later, of which 30 are its own wait, and cleared 10 s after their restart.
That was done once, by hand. The tests use `promtool` alone, from the system's packages since neither PyPI nor npm has it, so its version is not pinned.
