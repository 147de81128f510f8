# The console

## Seeing every node

A gateway knew the health of embedders, and of nothing else. It may not call a trainer, the ledger did not name standby
coordinators, and a dead gateway's entry is deleted when its lease runs out, just when it should be red.

| option | for | against |
|---|---|---|
| Scrape each node's `/metrics` | nothing new on the nodes | plain HTTP across organisations, on ports that members keep closed |
| Let gateways ping trainers | quick, and only while someone looks | a second bank role admitted to the node that holds raw data |
| **Listen to what is already sent** | members hear nothing new | a dead trainer takes longest to show; one more write a second from each hub node |

Only the last was built. Trainers already enlist every 2 s, so each coordinator notes whom it has heard. Coordinators and gateways
write a heartbeat to the ledger each second, whether or not anyone looks, beside the four or five writes that gateways and the leader
already make. A gateway's holds its last second of answers, with latency as bucket counts. So any gateway can add up
the cluster's quantiles, and the scorer pays one atomic addition a batch.

A heartbeat is dead when its revision has stood still by the observer's clock. That needs 3 s of watching, so on a first look
a recent wall-clock stamp counts as alive, and an old one only as unknown.

Paused nodes turned red after 2.9 s (embedders), 4.0 s (a gateway) and 6.0 s (trainers), in one trial.
At first a dead gateway's last second was added in until it turned red, although its clients had already moved.

## Many consoles

Per cent of one core, over 15 s each, in the demo's cluster at 400 applications a second. This was a development build on a busy shared
machine, and a console was a script that asked once a second.

| consoles | requests | overviews seen | gateway | ledger | an embedder | a trainer |
|---|---|---|---|---|---|---|
| 0, before and after | 0 | 0 | 25.4, 23.6 | 3.0, 2.9 | 3.0, 2.9 | 0.1 |
| 1 | 15 | 14 | 24.0 | 3.1 | 2.9 | 0.1 |
| 1,000 | 14,990 | 16 | 27.0 | 2.8 | 2.7 | 0.1 |

An overview was 4 kB. The price of making none while nobody looks is that the charts start empty.

## A report behind a token

A report is a whole page with inline styles, and a link cannot carry a header. A token in the query would reach logs. A blob
would inherit the console's policy, and lose its styles. Tickets or cookies need state, and rules for when it ends. So the
button posts a form with the token in its body, and the reply has its own policy, with a sandbox and no script.

## The browser test

It speaks the DevTools protocol over two pipes, which needs no driver, no port and no new library. It passed with Debian's
Chromium and with the one from npm, in 17 to 23 s on a busy machine. Chromium's own `--screenshot --timeout` does not wait, and took a picture of an empty page.

## Remaking the picture

With the link, the token and the folder that `tribunal demo --stay` prints:

```sh
tribunal refresh --dir "$DIR" && tribunal train --dir "$DIR"
(sleep 28; tribunal train --dir "$DIR") &
cargo run -p servers --example screenshot -- "$LINK" "$TOKEN" docs/console.png
pngquant --force --nofs --ext .png docs/console.png
```
