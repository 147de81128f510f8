# The ledger holds one record, and operators speak only to the ledger

## Problem

Runs, commits, the label draw, versions and the hash chain change together, must be fenced against a deposed coordinator, and
must be repairable when a ledger is restored from an old backup.

## One record

A key for each thing would need multi-key transactions and a consistent snapshot for every reader. One JSON record needs one
compare-and-swap. Every list in it is bounded (4 commits, 3 runs, 32 links of the chain, 100 reports, the kept versions), so it does not
grow. The leader copies each new record to the bank's store before any member hears of it, and that copy is what
`restore-ledger` restores from.

The first draft added a link to the chain on every write. Then a stale ledger could have climbed past the members' heads by
failing often enough, since each attempt writes. Now only commits and activations add links, and neither can happen without
every member.

## No control service

`train` and `status` first looked like calls to the coordinator. But a deposed coordinator that has not noticed would report
a lower committed step than its successor, and the client would have to find the leader. So `train` writes an order to the
ledger, and `status` reads the record and the leader's pulse. The price is that `status` fails while the ledger is down.

## Nodes enlist

Members cannot reach the ledger, and a list of addresses in the bank's configuration would mean a restart for each new
embedder. Trainers and embedders tell any coordinator where they are, and it writes that down. An entry is only a hint, since
whoever answers must still show the right certificate. Embedders hold no opinion about versions: they load whichever seals
the gateways' health checks name.
