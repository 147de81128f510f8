# From one gateway to fourteen

Gateways share nothing, so eight should serve eight times what one does. We have measured that twice: [now that they score from a bundle](#scoring-from-a-bundle),
and [earlier, when they looked embeddings up](#the-first-round-on-the-lookup-path). Both times, what was lost lay in how clients reach the gateways.

## Scoring from a bundle

Unless we say otherwise, this is commit `cb08128` with 40 million customers, TLS, and every decision synced. Gateways have 4 cores and clients 8. A step lasts 10 s, and a rate
counts if 99% of its requests got a full answer within 150 ms. `tribunal check` read every answer of this section, and found none wrong.

Each client replayed a trace of Poisson arrivals, with customers drawn uniformly from the whole roster. We used traces because `load --rate` first downloads the list of
customers, which takes too long at this size for clients to begin together. With a smaller world, `bench/scaling.sh` does the same job.

    tribunal load --dir DIR --trace trace.parquet --http 1.1 --gateway URL --gateway URL --history history --json    # on each client machine

| HTTP/1.1 | offered a second | on time |
|---|---|---|
| one gateway, while the others rest (three machines) | **90,000** | 99.97%, 99.7%, 99.2% |
| ten gateways at once, with one client each | 70,000 each | 99.1% to 100% |
| | 80,000 each | seven over 99.7%; 98.4%, 98.1%, 93.6% |
| | 90,000 each | 90.8% to 99.7% |
| eight gateways, and each of eight clients uses all of them | **480,000** | 98.98%, 99.7% |
| | 560,000 | 97.4%, 98.3% |
| | 640,000; 720,000 | 91%; 86% |
| eight gateways, and each of eight clients uses two | 560,000 | 99.95% |
| | **640,000** | 99.8% |
| | 720,000 | 93% |

**We aimed for 85% of linear. Eight gateways reach 89% if each client is given two of them, and 67% if every client uses all eight.** The second figure is no
better than it was on the lookup path, although the rate has doubled.

A gateway that is asked by eight clients spends about as much of its own processor time on 60,000 requests as it spends on 90,000 from one client, and its host takes
0.3 to 0.5 of a core from it, against about 0.1. Our reading is that requests from one machine arrive in bursts, which share wake-ups and the work of the
virtual network, and that spreading them thins the bursts out. We did not confirm that with a profile, and real network cards may behave differently.
The remedy is the usual one, called subsetting: give each client a few gateways, and not the whole list.

| HTTP/2 | offered a second | on time |
|---|---|---|
| ten gateways at once, with one client each | 100,000 each | nine over 99.8%; 98.7% |
| | 130,000 each | 92.9% to 100% |
| | 150,000 each | 81.9% to 99.9% |
| fourteen gateways, and each of ten clients uses all of them, for 62 s | **1,020,000** | **99.78%** |

That last run was made once. It answered 1,017,000 a second on time, and 998,900 in its worst second, with a p99 of 87 to 99 ms at each client. None was degraded.
Each embedder used 0.04 of a core during it, as it did afterwards with those gateways idle.

### Past capacity

Three clients overloaded one gateway for 10 s, and then dropped to about half of its capacity for 5 s. Three gateways were tried at once, so each cell has three figures.
We took the capacity to be 90,000 a second over HTTP/1.1, and 140,000 over HTTP/2.

| thousands a second | offered | on time, with today's client | on time in the second after the next | with the client of `lookup-path` |
|---|---|---|---|---|
| HTTP/1.1 | 135 | 96, 83, 103 | 100% at all three | 4, 2, 4 |
| | 270 | 88, 85, 95 | 100% at all three | 2, 2, 1 |
| HTTP/2 | 210 | 153, 125, 166 | 100%, 99.0%, 100% | 9, 11, 4 |
| | 420 | 121, 142, 159 | 96.1%, 100%, 99.4% | 6, 14, 5 |

With today's client, the worst figure is 86% of capacity, and the gateways refused nothing, since the client sheds what would be late. One gateway had not fully recovered from
the highest rate within the 5 s, and answered 95% to 99.5% on time.

**With the old client, the collapse is still there.** That client keeps a backlog of up to 5 s, sends the oldest request first, and opens connections freely. Almost nothing was on time
after the first second, nor in the 5 s after the overload. The gateway kept working, and its memory stayed under 2.9 GB. But it holds a refusal back for half a second, so
it cannot drain a queue that stands in the client. In three of the six runs over HTTP/1.1 it also gave up to 7,800 degraded answers. Each machine had dropped about a million outgoing
packets by then, and we suppose that pings were among them.

Admission then became a queue that serves the newest request first, so we repeated the test on `0606ac0`. That was with 2 million customers, and on the two machines of
[the comparison of the two paths](lookup-against-bundle.md), which were slower, so compare the two tables by their shape and not by their rates.

| thousands a second | offered | on time, with today's client | on time in the second after the next | with the client of `lookup-path` |
|---|---|---|---|---|
| HTTP/1.1 | 75 | 70, 73 | | |
| | 90 | 64, 90 | | |
| | 135 | 81, 63 | 100% at both | 1, 5 |
| | 270 | 71, 71 | 100% at both | 2, 2 |
| HTTP/2 | 120 | 98, 114 | | |
| | 150 | 103, 111 | | |
| | 210 | 118, 144 | 100% at both | 5, 5 |
| | 420 | 116, 136 | 99.4%, 100% | 1, 3 |

The worst figure with today's client is 70% of that machine's best, although one machine's rate also moved by that much from one step to the next. The old client fares no better than
before, since its requests are already seconds old when it sends them. Two of its four runs over HTTP/1.1 got degraded answers, 2,963 and 13,471 of them. That remains a fault of ours: an
overloaded gateway can blame members who are well.

## The first round, on the lookup path

**Problem.** Eight gateways served 200,000 requests a second where one served 52,000, which is 48% of linear. Gateways share nothing,
so the cause had to lie in how clients reach them.

    bench/scaling.sh DIR START 48000 52000 -- --http 2    # on each client machine

Gateways have 4 cores and clients 6, one client for each gateway. Each member has four embedders, 20 ms away. Keys are uniform over
2 million customers (4 million in the first rows), with TLS. A step lasts 12 s. These virtual machines send every packet through a tunnel
in user space, which took 0.6 to 0.8 of a gateway's cores, and their host took up to 15% more. So a packet costs far more here than on real hardware.

### Options

| the client | gateways | offered a second | on time |
|---|---|---|---|
| HTTP/1.1, taking turns (before) | 8 | 200,000; 248,000 | 100%; 80% |
| HTTP/1.1, each request to the least burdened | 8 | 256,000 | 5 to 24% |
| HTTP/2, each request to the least burdened | 1 | 70,000; 90,000 | 100% and 96.8%; under 5% |
| | 8 | 320,000; 400,000 | 99.99%; 4 to 26% |
| HTTP/1.1, each round to the least burdened | 1 | 45,000 or 46,000 | 100%, 99.98%, 99.7%, 75% |
| | 1 | 50,000 | 99.8%, 98.5%, 60%, 25% |
| | 8 | 240,000; 272,000; 288,000; 304,000 | 100%; 25%; 99.2%; 12% |
| **HTTP/2, each round to the least burdened** | 1 | 60,000 | 100%, 99.3%, 99.1%, 98.5% |
| | 1 | 70,000 | 35%, 17% |
| | 8 | 384,000 (twice); **416,000** | 99.99%; **99.7%** |
| | 8 | 448,000; 512,000 | 95%; 10% |

Several figures for one gateway are different machines. The last two clients were measured with the decision log on, and the others before it existed.
`tribunal check` recomputed the 23.9 million requests of the last series, which includes the 416,000 and the collapses at 272,000 and
304,000, and found no wrong answer. The other series were not checked.

**Over HTTP/2, eight gateways serve 87% of eight times one.** Over HTTP/1.1 it is about two thirds, and near the limit a run may go either way.

### What we learned

- **Our suspect was only part of it.** We had blamed the slowest machine. Sending to the gateway with the fewest requests in hand did level
  the eight, to within a few points of processor time. It did not lift HTTP/1.1 by itself.
- **The rest is packets.** HTTP/1.1 spends one each way on every request, over tens of thousands of cold connections. HTTP/2 shares them, but only among
  requests that take the same connection at the same moment. Choosing a gateway for each request scattered those over eight. Choosing once for all that fell due
  in the same 200 µs lifted eight gateways from 320,000 to 416,000.
- **A gateway that refuses at once looks the quickest.** So a refusal counts as a burden until its deadline.
- **What stopped it then** was each gateway's processor. Embedders used a tenth of a core.

`bench/scaling.sh` has since been deleted. Commit `74d337d` has it.
