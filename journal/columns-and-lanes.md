# A batch, stage by stage, beside the prototype

**The problem.** Batches ran at 1.87 times 4.0.0, against a target of 4, and a prototype reached 5.5. We closed what gaps we could between the request's bytes and its record. **The target is still missed**, since two thirds of a gateway's time lies outside that.

These are nanoseconds of a gateway's processor time for each applicant, after the changes below, from one profile each on two cores of a busy machine, with the disks in memory. Neither build had link-time optimisation.
We wanted instructions, but the machine has no counters, and valgrind lacks the AVX-512 that the prototype needs.

| | ours | the prototype |
|---|---|---|
| parsing | 40 | 28 |
| hashing the ID | 175 | 133 |
| finding the row | 160 | 92 |
| unpacking it | 78 | 8 |
| the heads, the verdict and the offer | 178 | 81, with a stand-in for the offer |
| JSON | 176 | 73 |
| the record | 72 | 17 |
| metrics | 24 | |
| allocating and copying | 140 | 59 |
| **so far** | **1,043** | **491** |
| Parquet and its index | 721 | |
| the log's disk, and its lines to the mirrors | 412, with TLS | 211, with the next row |
| the clients' sockets | 204 | |
| the kernel on other threads, mostly waking them | 341 | |
| the rest, with the pings of 3 idle seconds | 348 | 30 |
| in all | 3,070 | 732 |
| and at both mirrors | 760 | 85 |

Four times 4.0.0 would leave about 1,300 here. Even with the first nine rows at nothing, we would miss it.

## What changed

Two builds that did not differ gave rates 15% apart on this machine, so most of these have only their shares of a profile, each from one run.

| change | before | after |
|---|---|---|
| **Columns.** A plain application is its ID's text and four bytes, where it was 200 bytes that nine loops went over. | | no figure of its own |
| **Look-ups behind the hashing.** One ID's bucket, rows and values are fetched while later IDs are hashed. | 6.2% | 4.5% |
| **The verdict and the offer in eight lanes.** One application alone takes the same code, with one lane. | 5.5% | about 3% |
| **Records made 64 at a time**, from one `Decision`, while their rows are in the cache. | | no figure of its own |
| **A large reply is drafted while the log syncs**, by the worker that scored it. | 3.2 and 4.1 µs | 4.5 and 3.7 µs: no gain seen, but these disks took no time |
| all five | 3.4, 4.7, 3.7 and 4.7 µs | 4.5 and 3.7 µs |

So **the whole is within the noise here**. On a machine of its own, [the release](serving-limits.md#the-release) then gave 2.36, with the log's own changes.
For 200,000 customers, by `/v1/score/batch` and by KServe, the builds before and after gave the same 93 MB of replies, byte for byte.

## What gained nothing

- Doing a batch's work on the threads that serve clients: 4.1 and 4.0 µs.
- Fetching the whole of a connection's task into the cache as it wakes, for HTTP/1.1: 23 and 26 µs, against 20 and 25.
- Rounds of 128 or 64: 19 to 21 µs over HTTP/1.1 and 8.2 to 10.2 over HTTP/2, against 17 to 20 and 7.8 to 8.9.
- We did not hash IDs in lanes. BLAKE3's library does that only for whole blocks, and we write no primitives.
