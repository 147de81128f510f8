# One lean core behind every protocol

**The problem.** Release 4.0.0 took each request alone through the view, the quota, the heads and the log, built an answer of several hundred bytes with two allocations, and
had serde write it. [Its profile was flat](gateway-efficiency.md), at under half of nginx. The targets were 1.0 of nginx over HTTP/1.1, 1.4 over HTTP/2, and batches at four times 4.0.0 on a sixth of its processor time.
**All of those were missed.** These are medians of seven turns on a quiet AMD EPYC, for release builds of `f381cce7`, whose rounds had 64 applications. The second column is from a later run.

| | as built | with `codegen-units = 1` | target |
|---|---|---|---|
| HTTP/1.1, over nginx | 0.61 (0.50 to 0.70) | 0.67 (0.62 to 0.75) | 1.0 |
| HTTP/2, over nginx | 1.12 (1.01 to 1.37) | 1.40 (1.24 to 1.73) | 1.4 |
| batches, over 4.0.0 | 1.72 (1.63 to 2.01) | 1.89 (1.61 to 2.33) | 4 |
| applicants for each second of processor, likewise | 2.29 (2.22 to 2.60) | 2.41 (2.24 to 3.02) | 6 |

## One unit for each crate

With one code generation unit for every crate, the build had not finished after 11 minutes on a busy machine of 32 cores. So only the crates on a request's path have it now, as `Cargo.toml` lists them. That build took 3 min 37 s, and 58 minutes of processor.
On the quiet machine, it and 4.0.0 were built side by side from nothing in 4 min 39 s.

[Seven turns of `b74f6df2`](one-machine.md#one-gateway-on-two-cores) then gave 0.58 (0.46 to 0.67), 1.34 (1.19 to 1.83), 1.86 (1.74 to 2.03) and 2.53 (2.26 to 2.75) for the four rows above, so all still miss.
HTTP/2 and batches are near the second column, and HTTP/1.1 is below both. The ranges overlap, each column is from a fresh virtual machine, and this build has rounds of 256 and other changes. So these do not show what the setting gains by itself.

## Each way in

    bench/edge.py NEW OLD

The other figures are from two cores of a Xeon with a load average of 60 to 140 on 32 cores, a million customers, and three alternating turns of 2 s. The rates swing by a factor of two there, so we give processor time.
It covers the gateway and both mirrors, with their idle work over 5 s. The new builds had no link-time optimisation, and 4.0.0 had.

| µs of processor for each applicant | 4.0.0 | now | nginx |
|---|---|---|---|
| single requests, HTTP/1.1 | 31, 37, 35 | 26, 19, 24 | 8.1, 8.3, 7.1 |
| single requests, HTTP/2 | 32, 41, 26 | 27, 16, 24 | 10.2, 9.9, 8.6 |
| single requests, gRPC | 35, 53, 37 | 40, 24, 32 | |
| batches of 1,000 | 11.6, 13.9, 8.6 | 5.1, 4.5, 4.4 | |
| the same by KServe's JSON | 10.4, 12.9, 8.4 | 5.0, 4.0, 4.5 | |
| the same by gRPC, one batch repeated | 6.9, 9.1, 7.0 | 4.8, 3.9, 3.5 | |

"Now" includes the new decision log and its compact record. Only the first row has rounds of 256, and the others had 64.

## What each change gains

One build had a switch for each, so these compare it with itself.

| change | way | without | with |
|---|---|---|---|
| **Rounds.** A token's small calls of one poll are decided together | HTTP/1.1 on hyper | 68, 69, 74 | 38, 34, 44 |
| | HTTP/2 | 39, 44, 48 | 26, 28, 26 |
| rounds of up to 256, where they had 64 | HTTP/1.1 | 29, 20, 24 | 26, 19, 24 |
| **HTTP/2 answers are written together** | HTTP/2 | 30, 31, 31 | 26, 28, 26 |
| **Sixteen applicants in the lanes**, and their sigmoids too | batches | 9.8, 6.0, 6.6 | 5.7, 4.9, 5.7 |
| [The plain path](plain-path.md) | HTTP/1.1 | 38, 34, 44 | 29, 20, 24 |

- Without rounds each request is a group of its own in the log. Release 4.0.0 grouped there, so against it rounds gain far less than this.
- A prototype gained 1.75 times from writing HTTP/2 answers together. We gained 1.15, since the rest of our request costs so much more.
- The JSON template, the borrowed answers, the staged look-ups and the reading without a tree came as one change with the lanes, and have no figures of their own. With the old log they took a batch from 12.0 to 9.1 µs, in one turn each.

## The same bits

The prototype judged on log-odds, and took only four sigmoids. That would not do: the offer needs every panel's probability, and rounding could then move a verdict. So `kernel/sigmoids.rs` repeats `libm`'s steps
without branches. It agreed on all 2³² floats. A version trained by 4.0.0 gave 51,021 answers, 1,001 of them asked with `explain`, and after the upgrade gave the same bytes. `check` still scores one at a time, so it tests the lanes on every history.

## What stops it

| share of a gateway's processor time | HTTP/1.1 | HTTP/2 | batches |
|---|---|---|---|
| the threads that serve clients, in the kernel | 30% | 3% | 3% |
| the same, in user space | 41% | 70% | 5% |
| other tasks: the calls to the mirrors, pings, and the workers that score batches | 18% | 17% | 53% |
| making Parquet | 5% | 3% | 31% |
| the log's writer | 4% | 4% | 4% |

- **HTTP/1.1.** The kernel's part alone is about what nginx spends in all. No function of ours takes over 1%.
- **HTTP/2.** About four fifths of those threads' time goes to `h2`, hyper, their headers and buffers, and a task for each stream.
- **Batches.** From the request's bytes to the record and the JSON takes about 1.3 µs, and Parquet as much again. A sixth of 4.0.0 is 1.9 µs, for those, the sockets and both mirrors.

## Memory

One gateway was offered 15,000 requests a second for ten minutes, and held between 248 and 276 MB at every half minute, with 263 at the first and 267 at the last.
The load average passed 400 meanwhile, and 4.7% of the requests went unanswered, which we did not look into.

## The clients

| | processor time | |
|---|---|---|
| Python, `score_frame`, for each row | 31, 25, 27 µs | now 13.5, 13.3, 14.7, since it makes no `Answer` on the way |
| Python, `score_many` | 21 to 33 µs | unchanged |
| Python, `score` | 430 to 500 µs | unchanged |
| `tribunal load`, for each request | 25 to 32 µs | unchanged. Its profile is flat, and 150,000 a second would take four or five cores |

## Wrong at first

- We profiled an incremental build, which inlines nothing across its 256 units. Even `Deref` showed as a function.
- Telling `h2` that the socket writes no vectors also makes hyper copy every HTTP/1.1 body into a buffer of its own, which no quota counts. So the listener insists on vectors there.

## The size of the source at 7.0.0

`crates/*/src` was to stay under 142,000 lines. **That was missed by about 12,000.** A search for what could go without changing any behaviour found 122 lines.

| lines of Rust | 6.0.0 | 7.0.0, before the search | growth |
|---|---|---|---|
| code | 96,375 | 109,182 | 12,807 |
| comments | 12,426 | 14,234 | 1,808 |
| blank | 11,980 | 13,466 | 1,486 |
| tests and their simulations, with their own comments and blanks | 15,092 | 17,037 | 1,945 |
| all | 135,873 | 153,919 | 18,046 |

The growth, with each file counted whole under the feature that it mostly serves:

| feature | lines |
|---|---|
| dated histories, loans, products, vintages and earlier weights | 4,800 |
| one writer for each log, and quicker changed rows and backlogs | 3,600 |
| change feeds, more kinds of export, and the tests of broken data | 2,600 |
| stores, backups, etcd, `doctor` and the operator's notices | 1,800 |
| the tail of the answers' latency, and the client's lanes | 1,600 |
| the mirrors' votes and dismissals | 1,300 |
| the limit on new IDs | 1,100 |
| one rule for alerts, less the files that it replaced | 100 |
| everything else | 1,100 |

### How we looked, and what went

The compiler does not report a library's unused `pub` items. So a script made all the program's crates into modules of one binary, in which it does. A second pass marked every field, variant and function as deprecated, which lists each use.
That showed fields that are never read or never set, and arguments that never vary. We also compared all functions for likeness, and listed those that had lost callers since 6.0.0. We did not measure coverage, so a branch that can never be taken may remain.

| what went | lines |
|---|---|
| What only the former alerts and the rule for moving on had used. Most of it let two spools share a result, and tested that | 81 |
| Three wrappers that only tests called | 20 |
| A second copy of `prefetch` | 11 |
| A ping's `revision`, which no embedder read, and one more field and method | 10 |

We had expected thousands. But the claims of IDs and of room, the peak files and the fence had each been deleted with the change that replaced them, and what still names them reads 6.0.0's stores. Apart from boilerplate, no two functions of over twelve lines were alike.

### What it would take to remove more

| option | lines at most | why not now |
|---|---|---|
| Move the 48 items that only tests, benchmarks and the lab call | 330 | They would only lie elsewhere. |
| Drop the readers of earlier releases, in the files called `former` and `upgrade` | 1,700 | What users stored must open. |
| One store of dated rows for a member's `archive`, `strangers` and `waiting.rs` | a part of 2,060 | It needs a new stored format, and a reader for the three old ones. |
| Ship the trial's tools, `local`, `load`, `check` and `synth`, as a second program | 6,100 | Members would review less, but the commands are public, and the count would be the same. |

Even the first three together leave about 150,000. So 142,000 can only be had by dropping features of about the size of the first three rows of growth, or by not counting tests, without which there are 136,900.
