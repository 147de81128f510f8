# Memory that grew with no leak

**The problem.** A gateway's memory [rose from 176 to 663 MB in 53 minutes](serving-limits.md#memory-had-not-been-seen-to-level-off).

**Live bytes did not grow.** We read mimalloc's page map from the running processes, and counted each page's blocks by thread and by size. A gateway of 288 MB had 10 MB in use, and still 10 MB once it had 493.
What grew was the room that the allocator kept for tokio's threads for blocking work:

1. A stall starts dozens of those threads. They take jobs in turn, and end only after 10 s with none, so a few jobs a second keep them all.
2. In time each reads a file of the log, and gets a page of 4 MB for blocks of that size. Files of other sizes bring more pages.
3. Another thread frees the block. The page goes back only once its own thread has noticed, and a thread that hardly allocates does not look.
4. Transparent huge pages make the page's unused part resident too.

**The cure** is to end such a thread after 100 ms with no job, in every node and command. Its pages then go back as soon as they are empty. That is the only change between the two halves of this table.
Each of two gateways was offered 5,000 requests a second. The load average was 100 to 900, and in the second soak a third of the requests were shed, so there was no lack of stalls.

| MiB of anonymous memory, at minute | 1 | 10 | 20 | 30 | 40 | 45 | live, in MB | threads |
|---|---|---|---|---|---|---|---|---|
| before: a gateway | 212 | 282 | 355 | 465 | | | 10 | 49 |
| the other | 238 | 371 | 450 | 630 | | | 10 | 74 |
| a mirror | 99 | 227 | 182 | 256 | | | 1.3 | 23 to 43 |
| the leading coordinator | 337 | 314 | 405 | 403 | | | 9 | 64 |
| **after**: a gateway | 114 | 88 | 73 | 99 | 116 | 108 | 6 to 10 | 14 to 17 |
| the other | 113 | 106 | 70 | 102 | 110 | 118 | 6 to 10 | 14 to 18 |
| a mirror | 39 | 39 | 44 | 53 | 54 | 47 | 1.4, and once 39 | 10 to 12 |
| the leading coordinator | 66 | 66 | 66 | 131 | 131 | 130 | 9 | 14 to 16 |

The coordinator's one step came with no new block in use, and with 94 MiB more in huge pages. We take it for the kernel's joining small pages into huge ones.

A later build, with the new HTTP/2 and the mirrors' new lines, answered all of 5,000 requests a second on time for 42 minutes, with its disks in memory. From the fourth minute on, the gateway held 92 to 122 MiB, the mirrors 32 to 47, and a coordinator 82 to 85.

| not built | why |
|---|---|
| no huge pages | It [hid two thirds of the growth](serving-limits.md#memory-had-not-been-seen-to-level-off), and did not stop it. |
| mimalloc without its pages of 4 MB | It needs a flag for the C compiler in every build, and the threads would still keep their smaller pages. |
| a pool of our own, which wakes the newest thread first | More code, for the same end. |
