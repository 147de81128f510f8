# From one gateway to eight

**Problem.** Eight gateways served 200,000 requests a second where one served 52,000, which is 48% of linear. Gateways share nothing,
so the cause had to lie in how clients reach them.

    bench/scaling.sh DIR START 48000 52000 -- --http 2    # on each client machine

Gateways have 4 cores and clients 6, one client for each gateway. Each member has four embedders, 20 ms away. Keys are uniform over
2 million customers (4 million in the first rows), with TLS. A step lasts 12 s. These virtual machines send every packet through a tunnel
in user space, which took 0.6 to 0.8 of a gateway's cores, and their host took up to 15% more. So a packet costs far more here than on real hardware.

## Options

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

## What we learned

- **Our suspect was only part of it.** We had blamed the slowest machine. Sending to the gateway with the fewest requests in hand did level
  the eight, to within a few points of processor time. It did not lift HTTP/1.1 by itself.
- **The rest is packets.** HTTP/1.1 spends one each way on every request, over tens of thousands of cold connections. HTTP/2 shares them, but only among
  requests that take the same connection at the same moment. Choosing a gateway for each request scattered those over eight. Choosing once for all that fell due
  in the same 200 µs lifted eight gateways from 320,000 to 416,000.
- **A gateway that refuses at once looks the quickest.** So a refusal counts as a burden until its deadline.
- **What stops it now** is each gateway's processor. Embedders used a tenth of a core.

## What we left

- `load` still speaks HTTP/1.1 unless told, because most clients do and it is the harder case.
- Past the limit the collapse is as steep as ever: see [overload](overload.md).
- We expected the wake-up of a client's thread, once for each answer, to be worth batching. It was 0.5% of the profile. Nothing in our own code but
  checking seals (8%) is above 2%.
