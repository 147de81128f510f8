# HTTP/1.1 without hyper, for one request

**The problem.** With [a lean core](lean-core.md), a single request on hyper still cost over four times nginx's processor time. A prototype on epoll and `httparse` was 1.6 times as fast as on hyper. But it puts a reader of ours at the public edge.

| option | for | against |
|---|---|---|
| hyper alone | no code of ours | a header map, a body channel and a response for each request |
| an epoll loop of our own, which we did not build | the least work for each request | a second copy of TLS, pacing, the table of connections and draining |
| **a loop in the connection's own task**, above the same stream that hyper gets | all of those stay as they are | a task's wake-ups, and its scattered state |

`cluster/src/net/plain.rs` is the third. It never refuses anything. It answers a `POST /v1/score` of at most 4 KiB, with one length, one good token and a sound body, and hands any other bytes to hyper with the rest of the connection.

| µs of processor for each request, on the busy machine of that entry | hyper | plain | nginx |
|---|---|---|---|
| on the threads that serve clients | 25, 22, 28 | 18, 13, 15 | 8.1, 8.3, 7.1 |
| with the log and the mirrors | 38, 34, 44 | 29, 20, 24 | |
| thousand answers a second | 61, 73, 42 | 75, 100, 65 | 125, 204, 161 |

It was to be kept if it reached nginx. **It did not**: it gave about half here, where hyper gave 0.36, and 0.61 on a quiet machine. We kept it for gaining 1.4 times in 200 lines. To go back, remove `PLAIN_PATH` from the gateway's `Site`.

| with TLS, at a load average of 180 to 440, in µs | 4.0.0 | now | nginx |
|---|---|---|---|
| HTTP/1.1, on 192 connections | 40, 50, 54 | 37, 34, 45 | 11, 16, 16 |
| HTTP/2 | 45, 38, 40 | 33, 31, 33 | 13, 11, 11 |

With 1,024 connections, the handshakes took the whole of each turn, at nginx too.

## HTTP/2 without hyper

hyper gives each stream a task, which holds the request's head until it is answered. With a thousand waiting for the log, all of that has left the cache by then.
`cluster/src/net/http2.rs` uses the `h2` crate itself, so no parser is ours. A plain request joins its round as it is read, and waits within its connection's task. Any other still gets a task.

| on a busy machine, with the disks in memory | µs at the gateway | thousand a second |
|---|---|---|
| hyper | 13.5, 15.6 | 111, 127 |
| `h2`, in the same run | 9.1, 11.3 | 175, 167 |
| later, with the mirrors' new lines, and each request's wait in a large future | 8.8, 9.6 | 205, 196 |
| **in a small one** | 8.5, 8.9, 7.8, 8.7 | 217, 214, 253, 224 |
| nginx, in that later run | 14.6, 14.2 | 137, 140 |

Over HTTP/1.1 the small future took 21 and 23 µs to between 17 and 20, where nginx had 10 and 11. The kernel has 57% of that on the clients' threads alone, which is all that nginx spends. **So 1.0 is out of reach of any change in user space alone.**

## Held to hyper

A seeded test sends the same mutated requests, cut in the same places, to a listener with the plain path and to one without, and compares every byte of the replies. CI runs 10,000 conversations, and a million passed once.
It found two differences. Both are in how hyper refuses bytes that nobody answers, and depend on where its reads end, so the test allows for them:

- hyper looks at an unfinished head again only when a blank line comes. After a handover it sees the head afresh, and may say 400 sooner.
- hyper hangs up on a misplaced preface of HTTP/2, but first says 400 if a read has cut the preface in two.

Two traps were seen by reading. A connection that is handed over midway must not be allowed to begin HTTP/2. And the socket must be watched while an answer is awaited, or a client that hangs up keeps its place in admission's queue.
