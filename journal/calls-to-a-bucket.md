# Calls to a bucket

## The problem

7.0.0 had three mechanisms for a slow call. It repeated the call at the same server, raced that server against all the others with reads of an absent object, and went round all servers every 250 ms after a failure. None knew what the others spent. With twelve addresses, [one stall of 2 s became a lasting flood](bugs/8-X71-races-kept-up-an-overload.md).

## The design

`cluster/store/calls` is one loop, and knows nothing of S3.

| | rule |
|---|---|
| a slow read, listing or prompt put | is repeated at the server that answered last. The first answer counts |
| the budget | holds ten repeats. Each prompt answer earns a tenth of one, and each second half of one |
| a failure | is tried at the next server at once only if the budget pays, and never after `SlowDown`. Otherwise it waits 0.1 to 1 s, with jitter |
| a server that fails or is outrun | rests for 0.5 s, doubling up to 16 s. From its second strike only one read tries it after each rest |
| any other put, or a deletion | leaves only a server that has answered nothing for 0.5 s, and has had two strikes |

An attempt reports each of its steps, so a long download or Garage's four calls do not pass for slow.

**Why writes differ.** A loser may land late, after a deletion or a newer note. A slow call proves nothing about its server, since about one in a hundred is slow by chance. So a waiting write makes one ordinary read at its server, shared with the other writes there and paid from the budget. Only if that read is outrun twice does the write move. A frozen server can still apply a put when it wakes, as it could before.

## The options

All but the last were rejected on paper.

| option | why not |
|---|---|
| Keep the races, with one opponent and a back-off | It keeps a second mechanism, and its reads still carry no work. |
| Repeat writes like reads, after a longer delay | Late duplicates would come with every slow call, and not only with a frozen server. |
| Let calls leave a silent server free of charge | A server that is busy with large puts looks silent, and all of them would be sent again. |
| Charge a repeat by its bytes | Ten shards on a frozen server would wait for their timeouts. |
| Let every answer earn | We built this first. In the test with a shared queue, the answers of a store that was working off a 9 s stall paid for more repeats, and calls rose by over a fifth. |

A second mistake showed in the tests: each repeat that timed out was followed by another, so a call to a silent store never failed. Repeats now end with the call's persistence.

## What it gained and cost

In the bug's case, on a test build, the store got 44 calls a second before the stall and 44 from 15 s after it. With pretend servers, no 2 s around a stall of 2 or 9 s has over a fifth more calls, on 1, 3 or 12 addresses.

- A small write leaves a frozen server after about 0.75 s, where it took 0.5 s. One of 64 MB takes about 4 s, where it took 2.5 s. Both are from the timers.
- While a server stays frozen, one read in each process waits about 0.1 s longer every 16 s.
- After an outage of every server, a call may wait up to 1 s more, where it waited 0.25 s.
- The budget belongs to each store that a process opens. A node opens one, and a second for the hourly removal of uploads.
