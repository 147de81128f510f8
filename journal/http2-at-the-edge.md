# What an answer costs, and why HTTP/2 stays on `h2`

**The problem.** With TLS, an answer took a gateway 9.6 µs of processor over HTTP/2 and 3.3 in a batch. We aimed for 5 and 1.7, and for 2.5 times nginx's rate over HTTP/2 and 0.9 of it over HTTP/1.1.
**All four are missed.** An HTTP/2 server of our own cost 0.5 to 0.7 as much with TLS, but it does not ship. Only [two small changes](#small-changes) do.

    bench/edge.py --tls --ways http2,http2-uneven,batch NEW OLD

Every figure here is from two cores of a machine with a load of 30 to 125 on 32, with 500,000 customers and the disks in memory. There the old build took 1.2 to 1.5 times the figures above, and one build's turns differed by up to a half.
The old build is a release of `4b071a24`. The others had no link-time optimisation. **We have no figures from a quiet machine.**

## HTTP/2

On the threads that serve clients, `h2` and the types of `http` took 38% of the time, and tasks, copies and allocation 28% more. Parsing, scoring, the record and the JSON took 14%.
No function of `h2` took 2%: each request gets a map of headers, a URI, a stream in a shared store, and queues of frames, under a lock. So `h2` and the 3.3 µs that any answer takes cannot fit in 5.

| option | for | against |
|---|---|---|
| **keep `h2`** | others find its faults, as its list of changes shows | it alone takes most of the target |
| `h2`'s codec, under streams of our own | its parser | it is marked unstable, and still makes the maps |
| a plain path that hands over to `h2`, as [for HTTP/1.1](plain-path.md) | `h2` judges all that is odd | the table of headers and the windows must be handed over with forged frames, and one health check ends the gain |
| a server of our own | one owner of the connection's state, with every limit in one file | 1,700 lines at the public edge, where there were 220 |

We built the last, and kept the first. Every member reviews what we ship, strangers can reach this code, and `h2` mended several faults of limits in the last half year alone. Nor does the processor limit 100,000 answers a second.
[The patch](http2-of-our-own.patch) has that server whole, with its tests. It has its own HPACK too, since `loona-hpack` looks each bit up in hash maps.

| µs of the gateway for each answer, in three alternating turns | `h2`, in the old build | our server | and the small changes below |
|---|---|---|---|
| `h2load`, with TLS | 14.2, 13.5, 11.2 | 8.8, 8.0, 8.3 | **7.7, 9.2, 7.6** |
| the same, on the threads that serve clients | 10.1, 10.0, 8.8 | 5.5, 5.1, 5.1 | 5.1, 5.9, 5.0 |
| uneven customers, with TLS | 18.4, 18.1, 14.0 | 10.3, 10.7, 9.5 | **8.6, 12.4, 9.1** |
| `h2load`, without TLS, where nginx took 16.5, 12.5, 9.9 | 11.3, 8.7, 9.1 | | 7.6, 5.2, 9.1 |
| `tribunal load` at 30,000 a second, with TLS | 33.9, 36.5, 37.1 | | 28.9, 33.8, 31.6 |
| one application by gRPC | 29.2, 25.1, 30.2 | 25.6, 22.8, 29.1 | 25.2, 30.3, 28.2 |
| batches of 1,000, uneven | 4.0, 4.2, 4.4 | 5.1, 4.6, 5.0 | 3.7, 3.9, 5.4 |
| HTTP/1.1 without TLS, where nginx took 16.7, 15.5, 12.7 | 21.2, 20.1, 22.7 | | 24.5, 19.6, 27.7 |

With our server, no work moved to another thread or node. The two mirrors take 1.3 to 2.8 µs more for a single answer at the peak, and about 1 in a batch, as before.
**A gateway that is not saturated gains only a tenth**, since it has few requests for each system call and each message to a mirror.
Without TLS, the rates were 1.4, 2.5 and 1.0 times nginx's, where the old build's were 1.4, 1.7 and 1.3. Other programs had half of those cores, so that says little.

Its framing and heads are 8 to 12% of the gateway, a third of it the Huffman code of `h2load`'s token. The rest is flat: the kernel 20%, Parquet 13% with uneven customers, and the lines to the mirrors 9%.
It does not remember the last coded token to skip that. Behind a proxy, the time taken would tell one client about another's.

### How our server was held to `h2`

- Its client sends random requests through small windows, tables and sockets, and each must get its own reply.
- Its client's frames are damaged, and sent to both servers. Ours may take a request only if `h2` does, and reads it alike. 100,000 conversations passed once.
- Each limit has a test from both sides. With seven rules taken out at once, the tests of all seven failed.
- All the tests of the edge on real processes passed.
- `check` recomputed 270,000 answers to uneven traffic, bit for bit.

The second test found that `h2` hangs up on data after a request's end, as ours now does. These differences remain:

- A malformed header resets its stream, as RFC 9113 asks, where `h2` sometimes hangs up. Each counts towards the same limit of 1,024 faults, and so does a head that is too large.
- `h2` rations small frames of data, since it keeps each. Ours joins them, so they take no more memory than their bytes, and the connection's pace pays for their framing.
- A head of over 32 KiB, as sent, ends the connection. `h2` gave 431 for up to 64.

We have not run h2spec or a coverage-guided fuzzer on it.

## Small changes

None can be seen in the totals, so these are shares of one profile each, beside our server. The first two ship. **We have not timed them beside `h2`**, and expect about 1%.

| change | before | after |
|---|---|---|
| A token is looked up by keyed SipHash, and not BLAKE3 | about 1.7% of HTTP/2 | 0.6% |
| `version` and `revision` go in Parquet's dictionary. zstd took 23 ns and 0.3 bytes a row for such a column | | 0.01 bytes, with no figure for the time |
| The Huffman code is read a word at a time, in the patch | 3.3% | 3.1% |
| `gateway::run` is boxed, so that its code is compiled in the gateway's unit. We took that out again | | no figure of its own |

## What stops the others

| share of a gateway in batches | |
|---|---|
| Parquet, of which zstd is half | 30% |
| the clients' sockets, with TLS | 12% |
| the lines to the mirrors, and the log's disk | 14% |
| finding the customers, mostly waiting for memory | 9% |
| the heads, JSON, and the record | 5%, 5% and 4% |
| the workers' copies, waking and the rest, with the idle pings | 21% |

The target is to lose 48%. That is more than all of Parquet, the lines and the disk. Making Parquet at a mirror would only move it.
zstd takes about 360 ns a row at level 1, for 37 bytes. Longer matches and smaller tables saved at most 35 ns, and the smallest table took 50 bytes. A faster search took 190 ns and 62 bytes. A log is kept for years, so we left it.

**Over HTTP/1.1** the kernel's work for the clients' sockets is 49% of the gateway, at one read and one write a request. That is about 12 µs here, where nginx takes 13 to 17 in all.
To reach 0.9 of it, scoring, the log, Parquet and the mirrors' lines would together have about 5 µs of the 12 that they and the tasks now take. No function of ours has 2%. We did not try `io_uring`.

## Wrong at first

- We profiled an incremental build again. It calls a function for each multiplication in the heads, which then seemed to take 36%.
- `h2load` repeats one customer, whose rows stay in the cache and compress to nothing. That flatters a gateway by a fifth to a third, so `bench/edge.py` now has a client that varies them.
