# Finding one decision among 100 million

**Problem.** Every look-up decoded the whole log, at 0.45 µs a decision. Before that, `explain` slept for about 3 s to learn how far the gateways had come. We wanted a second in all, on two cores.

## The index

| option | why not, or why |
|---|---|
| Parquet's Bloom filters | Not built. It takes a request for each file, and only the whole file's signature vouches for a filter. |
| An index that the joiner makes | Not built. The joiner lacks the stream's key, so whoever can write to the store could hide a decision. |
| **An index that the gateway signs, for each half a million decisions** | Chosen. Two small reads rule out all its files, for 3 bytes an ID. |

An index can only rule files out. So one that is absent or fails its signature costs time, and never an answer. Missing files still show, by the names of the rest.
Small runs get none, and a crash leaves its last run without one.

## The call

A command now writes a key in the ledger, which gateways watch. Each finishes its segment, counts its answers, and notes the key's revision beside the count.
That shows at once that it is alive and that the count is fresh. A dead gateway still costs 3 s, until its stream has been closed.

## Figures

From `bench/decisions.py`, in seconds, with processor time in brackets. Each is the middle of three runs, on a folder that was in memory, at a load of 130 to 350 on 32 cores.
Only 4.0.0 was a release build. In the others the command's own crate was not optimised, and gateways still polled for the call five times a second. We have not timed S3.

| | 4.0.0, 2 million | with the index | and the call | the same, 100 million |
|---|---|---|---|---|
| `decisions --decision` | | 0.98 (0.04) | 0.25 (0.05) | 0.20 (0.04) |
| `decisions --application-id` | 1.72 (1.06) | 1.00 (0.08) | 0.22 (0.10) | 0.41 (0.20) |
| `explain --application-id` | 3.91 (0.91) | 3.03 (0.09) | 0.42 (0.12) | 0.62 (0.21) |
| `notice write --application-id` | 3.86 (0.89) | 2.95 (0.09) | 0.40 (0.10) | 0.61 (0.21) |
| `decisions --customer` | 0.98 (0.86) | 1.08 (0.22) | 0.21 (0.10) | **1.97** (2.12) |

The last misses the second. That log had only 2 million customers, so each had about 40 decisions in as many files, and a file is hashed whole before any row of it is believed.

## The other readers

| seconds of processor | 4.0.0 | now | what changed |
|---|---|---|---|
| `decisions --check`, 2 million | 1.04 | 0.17 | It decodes one column. |
| `decisions --out` | 2.76 | 0.59 | A large file's pages are copied as they are. |
| `monitor` | 1.07 | **3.39** | It decodes 9 columns of 27. |
| `check`, 500,000 answers | 4.50 | 4.41 | It scores each answer once, and parses less on its first reading. |

We think that the build slows the last two: `monitor` took 6.3 in a still less optimised one, whose profile was full of calls that a release build inlines. That is not yet confirmed.
