# J24: a renewed certificate for etcd was ignored

**Trigger.** The client certificate for etcd is renewed on disk, the old one expires, and etcd restarts. Every gateway then stopped scoring. The metric had said 3,650 days.

**Cause.** `Ledger::connect` read the files once. The metric counted only the node's own certificate and the one for HTTPS.

**Fix.** `ledger/endpoint.rs` reads the files for each new connection, and keeps the last usable ones. So the authority renews too, and there is no timer.
The metric also counts whole chains, the files for etcd, the member's authority and the store's. `doctor` checks the same, and the certificate that each etcd server shows.

**Cost.** Three small reads for each connection to etcd, and for each scrape.

**Tests.** `each_new_connection_to_etcd_shows_the_newest_usable_certificate`, and the end of `an_etcd_that_fills_is_named_before_and_after_its_alarm`.
